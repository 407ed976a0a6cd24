# A copy of the object store lacked old flushes

- **Found by** an independent tester (a model).
- **Symptom.** An opened copy had none of the points that were flushed 40 s before it. All nodes had been stopped, or the oldest was drained and cut off from etcd.
- **Cause.** Only the oldest node saved periodic checkpoints, and it saved none when it stopped.
- **Fix.** Each node checks that a checkpoint has its own last flush, 4.5 to 9 s after it and when it stops, and saves one otherwise.
- **Tests.** `TestScenarioStoppingNodesSaveTheirLastFlushes`, `TestScenarioCheckpointsContinueWhileTheOldestNodeCannotSaveThem`.
- **Cost.** Up to one listing for each flush, more checkpoints while nodes flush, and up to 2 s at a stop if a store is unavailable.
- **Limit.** If all nodes are killed, or lose etcd, within 10 s of a flush, no checkpoint has it until one returns.
