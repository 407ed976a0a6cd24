# After one frame from the future, a live output flagged most frames

**Found by** an independent model tester.

**Symptom.** The clock of 100 devices was a day ahead for one frame. From then on, half to two thirds of the stations' frames had bit 15 of STAT.

**Cause.** A subscription decided a collector's write without a read only after the stream's last stored time. Each write before the future point therefore waited for a read, and the pause between reads exceeds `wait`.

**Fix.** A read that finds a point ahead of the node's clock also returns the gap before it. Times in that gap need no read. The clock selects only which gap is recorded, so no answer depends on it.

**Cost.** Each further point in the future costs one more round of reads, in which frames can be flagged. A device whose live times are over 1 s ahead of the node gains nothing.

**Test.** `TestLiveRunsNeedFewReadsAfterPointsInTheFuture`.
