# The default downsampling rang around a step of a rotating angle

**Found by** an independent model tester.

**Symptom.** An angle that rotates by 10.8° a second jumps by 40°. With `rate=1`, the rows 1.5 s before and after were 2.6° off, and rows rang for 7.5 s. After a whole turn within 50 ms, they were 23° off at `rate=1/10`. Release 0.5.0 had these rows right.

**Cause.** [The limit](default-downsampling-aliases.md) was the range of the nearby samples. On a ramp, that is the change of a whole period.

**Fix.** A row is also limited to 3 standard deviations from the least-squares line of those samples. Three samples of a fast oscillation can be on one line, so a line needs four.
From 60 to 50 Hz, most rows have only three, so two more lines include the samples within 2 periods before or after the row. A single step leaves one of them clean.

The range of the residuals was rejected without being built: it needs the slope before the samples, and so memory that grows with the ratio of the rates. So was their convex hull, which also turns the passband into linear interpolation.

**What remains.** A row can still move within the noise of its samples. If the stream is less than twice as fast as the rows, the row next to a step can undershoot by up to the change of the ramp among its three samples.

**Tests.** `TestDefaultDownsamplingKeepsARampAroundAStep`. `TestDefaultDownsamplingRestoresNoOscillationOnARamp` guards both bands of the filter, and passed before too. The reference of `TestResamplingEqualsTheReference` has the new limit, computed in two passes.

**Speed.** `BenchmarkResampleADay` takes 3.2 to 3.3 s with the fix, of which about half is the 20 weights of each sample. Two changes that keep every bit were tried, in three alternating runs on a shared host, and dropped.
A table of weights with their slopes took 3.0 to 3.3 s. Also weighting 128 samples for one row after another took 3.0 to 3.1 s. A cache of the weights needs times that repeat exactly, and memory for each stream, and was not built.
