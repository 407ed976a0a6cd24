# The fleet's frequency included derived streams

**Found by** an independent model tester.

**Symptom.** With a rule that stores each device's deviation from 50 Hz, the default Frequency view showed a median of 25 Hz, without a warning.

**Cause.** A derived stream inherits `unit=Hz`, which is the default selection. Events and Quality select in the same way.

**Fix.** The three views count the derived streams of a selection. If there are also measured ones, and exactly those have the tag `kind`, as collected streams do, they add that condition. Both cases have a notice.

**Cost.** One more listing for each refresh, and three with such a selection.

**What remains.** Other mixed selections include the derived streams, and say so. A condition for an absent tag would change the protocol, and a list of 100,000 IDs fits no URL.

**Test.** `TestFrequencyOmitsDerivedStreams`.
