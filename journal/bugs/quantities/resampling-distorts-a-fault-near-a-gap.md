# Resampling distorted the power of a fault near a gap

**Found by** an independent tester (a model), who also fixed it. No release had this bug.

**Symptom.** A rectangular current, 0.04 Hz off nominal, had a fault of 0.1 s and a dropout 5 s later. At `rate=1`, its real power read 171 instead of 122, without a warning.

**Cause.** [An earlier fix](resampling-amplifies-near-a-gap.md) selected the polar form from 0.03 turns per row near a gap. That form is wrong where the magnitude and the angle change together.

**Fix.** The rotation must also be fast enough to explain the difference of the two forms. The case now reads 123.

**Test.** `TestResamplingKeepsTheRealPowerOfAFaultNearAGap`.

**Second fix.** Another tester (a model) found that a faster rotation still selected the polar form: from 0.1 turns per row for a fault of 3 times the load, and from 0.15 for one of 10 times.
At 0.2, the case read 171, and 125 without the dropout.
Dividing the bound by the row's distance from the gap improved 35 of 558 cases, but worsened 42, including slow signals without a fault, so it was dropped.
Near a surge with a steady rotation, the truncated filter's error is now computed for each row, and a row at the surge that neither form determines is omitted with `rotating_phasor`.
The case reads 125. Of the 558 cases, 81 have a smaller maximum error and none a larger one. The cost is 130 omitted rows of 22,134, all in cases with a fault.
Earlier versions worsened load steps just before an end, and faults with a wandering frequency. A surge must therefore end within the window, and the rotation must be steady.
The tests are `TestResamplingKeepsTheRealPowerOfARotatingFaultNearAGap`, `TestResamplingOmitsOnlyTheRowsOfARotatingFaultBesideAGap` and `TestResamplingKeepsAnAngleSwingNearAFaultAndAGap`.

**Open.** In 24 of those cases, down from 69, the error still exceeds that of 8e01133 by over 2% of the load.

- A truncated filter overweights a fault within one row of the gap, by up to 120% of the load, as in 8e01133: `TestResamplingKeepsAFaultJustBeforeAGap`.
  Rows beside a fault can also keep the polar form, with errors of up to 21%.
- At 0.3 turns per row, the jump of the angle at a fault can itself exceed the passband and select the polar form: `TestResamplingKeepsAFaultThatRotatesAtTheEdgeOfThePassband`.

**Later.** The remaining cases ended with the design of [resampling-at-stored-times.md](../../decisions/resampling-at-stored-times.md).
