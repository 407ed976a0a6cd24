# A backup was refused after a restore and a move of all replicas

- **Found by** a developer (a model), in seed 9028 of the simulation at 63bd882e.
- **Symptom.** After a backup, a complete restore and a move of every replica, the next backup failed: "a backup of generation 0 revision 1030 that this cluster does not continue".
- **Cause.** The cluster did continue it, so the simulation was right. A [backup](opened-copy-replaces-backup.md) took a common disk as the proof that the restore had ended
  the earlier cluster, but looked for it at the time of the backup. A disk gets another ID when it moves.
- **Fix.** The restore makes that comparison, and records the result in the object store. Earlier releases ignore that object.
- **Tests.** `TestScenarioBackupsContinueAfterRestoresAndAMoveOfEveryReplica`, `TestSuccessionsOutlastTheDisksButExcludeAnOpenedCopy`.
  Seed 9028 draws other faults with the fix, so its pass shows nothing.
- **Cost.** One object for each restore.
