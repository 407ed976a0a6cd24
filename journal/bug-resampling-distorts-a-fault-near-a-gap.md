# Resampling distorted the power of a fault near a gap

**Found by** an independent tester (a model), who also fixed it. No release had this bug.

**Symptom.** A rectangular current, 0.04 Hz off nominal, had a fault of 0.1 s and a dropout 5 s later. At `rate=1`, its real power read 171 instead of 122, without a warning.

**Cause.** [An earlier fix](bug-resampling-amplifies-near-a-gap.md) selected the polar form from 0.03 turns per row near a gap. That form is wrong where the magnitude and the angle change together.

**Fix.** The rotation must also be fast enough to explain the difference of the two forms. The case now reads 123.

**Test.** `TestResamplingKeepsTheRealPowerOfAFaultNearAGap`.

**Open.** Another tester (a model) found that a faster rotation still selects the polar form: from 0.1 turns per row for a fault of 3 times the load, and from 0.15 for one of 10 times.
At 0.2, the case reads 171, and 125 without the dropout. `TestResamplingKeepsTheRealPowerOfARotatingFaultNearAGap` is an expected failure.
Dividing the bound by the row's distance from the gap improved 35 of 558 cases, but worsened 42, including slow signals without a fault, so it was dropped.
