# An opened copy replaced the original's data backup

- **Found by** an independent tester (a model).
- **Symptom.** A cluster that was opened from a copy of the object store backed up to the original's destination. That deleted 64,000 of 80,000
  backed-up points, and every later backup of the original failed.
- **Cause.** A destination is claimed by the cluster ID, which the copy keeps, and the higher generation won.
- **Fix.** A backup replaces another only if its source descends from that one. The backup's checkpoint now has the source's version vector, which the next source
  must include. After a restore, the last checkpoint of the backup's generation must include it, and must share a replica's disk with the present state.
  A disk serves one cluster, so that shows that the restore ended the earlier cluster. A random lineage ID was rejected, because it needs a new format
  version, and the copies that are already open have none.
- **Tests.** `TestOnlyTheSuccessorOfABackupReplacesIt`, `TestOpenedCopyChangesNeitherTheStoreNorTheBackupOfTheOriginal`, and
  `TestScenarioBackupsContinueAfterACompleteRestore` for the permitted case.
- **Cost.** A cluster needs an empty destination after a restore that finds no earlier disk at its address. [Later changes](backup-refused-after-replicas-move.md) of the disks do not matter.
- **Limit.** Two clusters of the same generation differ only by their vectors. A backup of an earlier release, or of format version 2, has none.
