# A replica without its checkpoint served a rolled-back config store

- **Found by** reading the code, and shown on real processes by an independent tester (a model).
- **Symptom.** etcd was rolled back past a flush, and the file `checkpoint` of all three replicas was damaged. The cluster was healthy, and returned 0 of 200 flushed points.
- **Cause.** A replica replaced a damaged checkpoint by whatever state it loaded, but kept its freed spans, which a replay reads as empty.
- **Fix.** A disk whose checkpoint is missing, damaged, or older than the state in `freed` registers as a lost disk and deletes `freed`. It learns the spans again from
  peers that have verified the config store. It waits if the other complete members are no majority, so that a majority keeps its spans for a restore.
  Comparing only the revision in `freed` had been tried before: a rolled-back etcd soon passes it. Counting the disk as lost is not enough either,
  because the replay of a sealed journal needs no vote.
- **Tests.** `TestDiskThatLostTheCheckpointOfItsFreedSpansForgetsThemAndIsRebuilt`, `TestReplicasWithDamagedCheckpointsDoNotServeAConfigStoreThatWentBackward`.
- **Cost.** One damaged checkpoint causes a rebuild that keeps the stored records. If a majority of a group loses that file,
  the group needs `restore --replace --accept-data-loss`, even if etcd is intact.
