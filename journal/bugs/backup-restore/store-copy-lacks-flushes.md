# A copy of the object store lacked old flushes

- **Found by** an independent tester (a model).
- **Symptom.** An opened copy had none of the points that were flushed 40 s before it. All nodes had been stopped, or the oldest was drained and cut off from etcd.
- **Cause.** Only the oldest node saved periodic checkpoints, and it saved none when it stopped.
- **Fix.** Each node checks that a checkpoint has its own last flush, directly after it and when it stops, and saves one otherwise.
- **Tests.** `TestScenarioStoppingNodesSaveTheirLastFlushes`, `TestScenarioCheckpointsContinueWhileTheOldestNodeCannotSaveThem`, `TestScenarioCheckpointHasTheLastFlushesOfKilledNodes`.
- **Cost.** Up to one listing and one checkpoint for each flush, and up to 2 s at a stop if a store is unavailable.
- **Limit.** If all nodes are killed, or lose etcd, between the commit of a flush and the end of that upload, no checkpoint has it until one returns.
  `TestObjectStoreHasAFlushWhoseNodeIsKilledBeforeItsCheckpoint` is an expected failure.
- **Why it stays.** No transaction covers both stores, so one of them is first. A checkpoint before the commit could have a root that etcd then refuses, which a
  restore would take for the newest state. The copy equals one for which the kill came just before the commit, and the cluster itself loses nothing.
