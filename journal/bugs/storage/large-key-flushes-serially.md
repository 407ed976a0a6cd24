# A key with thousands of streams fell behind, and stalled for minutes after a kill

**Found by** an independent model tester.

**Symptom.** With 20 ms of latency to the object store, one key of 40,000 streams got half to two thirds of 120 Hz. At 30 Hz, the kill of its owner stalled writes for 308 s.

**Cause.** A flush read the edges of 64 streams at a time, so it needed at least 625 round trips. Each step of a replay did that for 3 s of data. The range could neither flush nor spill meanwhile.

**Fix.** [Batches overlap, and read ahead](../../decisions/concurrent-batches.md). That entry has the options, the figures and the cost.

**Tests.** `TestRoundTripsOfAFlushDoNotGrowWithItsStreams`, `TestConcurrentBatchesDoNotScatterTheLeavesOfAnEvent`, `TestStepOfALargeRangeHasSeveralBlocks`,
`TestRangeIsFreedAtItsCommit` and `TestFlushStartsEarlierAfterASlowOne`. The workloads are `large-key`, `large-key-crash`, `slow-store` and `slow-store-replay`.
