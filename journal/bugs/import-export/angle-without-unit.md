# An angle in radians without a unit had a wrong mean

**Found by** a review of the code by a model.

**Symptom.** The mean of 3.1 and -3 was 0.05. Means beyond 8 million points were NaN without a message.

**Cause.** An angle without a unit counted as degrees.

**Fix.** The owner refuses the mean if all values of the stream fit radians and a window has a wrap in that unit. Resampling does too.
Guessing radians was rejected, because a small angle in degrees can look the same. The warning `mean_omitted` reports the NaN means.

**Tests.** `TestQuantityRules/AngleWithoutUnit`, `TestWindowsWithoutAMeanAreReported`.

**Cost.** Such a stream needs its tag `unit` before it can be plotted. An HTTP reply with windows of an angle is held until it is complete.
