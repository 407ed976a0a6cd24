# The Power dialog took three lines for three phases

**Found by** an independent model tester. It was a lead from reading the code.

**Symptom.** It preselected the sum of `LINE1 V` to `LINE3 V` as the power of three phases.

**Cause.** In a name without a recognized phase, any 1 or A could be one.

**Fix.** A number is a phase only after a word such as `Voltage`, or after `L`. A letter is none after a word such as `Feeder`.

**Test.** `TestPageWithMixedSensors/PowerOfTwoLines`.
