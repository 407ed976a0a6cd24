# A lost frame let high frequencies through the filter

**Found by** a test that a model wrote for the fix of [resampling](resampling.md).

**Symptom.** From 60 to 30 Hz, the rows near one lost or flagged frame kept far more of a 20 Hz tone than the stated 0.5%.

**Cause.** The estimate of the frame had only the frequencies of the passband, so its error was the tone's sample. Above 20 frames for each row, there was no estimate.

**Fix.** A linear predictor, fitted to up to 96 earlier samples, restores steady tones. If it cannot be fitted, or the samples around the frame contradict it,
the rows that the error would change by over 0.3% of the local amplitude are omitted, with the warning `lost_frames`.
A spectrum fitted to only the 16 neighbors did not meet the bound. Omitting rows at every lost frame was rejected: all real data has noise, and each frame would cost up to 20 rows.

**Tests.** `TestALostFrameKeepsTheStopband`, `TestRowsNearALostFrameWithoutAnEstimateAreOmittedAndReported`, `TestLostFramesKeepTheRowsOfNoiseAndOfASag`.

**Cost.** With white noise at 60 Hz and rates of 1 to 50 Hz, a loss of 1% of the frames omitted under 1% of the rows, 5% omitted up to 3%, and 20% up to 65%.
Each filtered stream holds up to 192 more samples. A reply with `rate` waits for its warnings.

**Still open.** A frame's own noise cannot be restored. A step among the fitted samples counts as noise, and can hide a smaller tone: `TestALostFrameSoonAfterAStepKeepsTheStopband` is an expected failure.
Where half of the neighbors are lost, the stream is taken for a slower one.

**Later.** The remaining cases ended with the design of [resampling-at-stored-times.md](../../decisions/resampling-at-stored-times.md).
