# The default downsampling turned an oscillation into a slower one

**Found by** an independent model tester.

**Symptom.** From 120 to 30 samples a second, an oscillation of 20 Hz became one of 10 Hz with 0.37 of its amplitude, without a warning.

**Cause.** `auto` was the mean within half a period. The low-pass filter was no default, because it omits 20 rows for each lost frame, and overshoots at a step.

**Fix.** `auto` applies the weights of that filter to the samples that exist, and limits each row to the range of the samples next to it. That range has one value beside a step, so nothing rings.
It includes the center of an oscillation above half of the rate, so the limit restores none. Within 2 periods of an end, a row is still a mean.
A warning was rejected, because noise cannot be told from a weak oscillation, so nearly every query would have it. Weights without a negative lobe cannot overshoot either, but have no sharp cutoff.

**Tests.** `TestDefaultDownsamplingDoesNotAlias`, `TestDefaultDownsamplingDoesNotAliasWithLostFrames`, `TestDefaultDownsamplingKeepsTheLevelsAroundAStep`, `TestResamplingEqualsTheReference`.

**Cost.** Downsampled values change, and depend on the samples within 10 periods. `interpolation=mean` gives means.
`BenchmarkResampleADay` took 3.8 s instead of 0.87 s, in one run each on a saturated host.
