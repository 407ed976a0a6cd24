# An alarm paired the repeated frames of one device with the first frames of another

**Found by** an independent model tester, in the unreleased fix of [repeated times](repeated-times-and-old-samples.md).

**Symptom.** Two devices with one clock stepped back together. An alarm on the difference of their angles was raised falsely, and one on the sum of their currents was missed.

**Cause.** Each run was evaluated with the preferred points of the other devices.

**Fix.** Another device contributes its differing frame whose run was created nearest in time, and its preferred one only where it has none. A redundant collector's copy differs nowhere, so it is no version.

**What remains.** Where only one device has repeated a time, or the repetition of the other has yet to arrive, the pair is mixed, as it is in a query after `prefer`. The latter is withdrawn when those frames arrive.

**Test.** `TestOutputs/commonStep`.
