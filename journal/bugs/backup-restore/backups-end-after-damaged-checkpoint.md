# Backups ended after a complete restore with a damaged checkpoint

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The object store's last checkpoint was damaged, and a restore from the replicas was complete. `backup-data` then refused its destination as that of another cluster.
- **Cause.** A backup proves its descent by the last checkpoint of the earlier generation, and the restore left that unreadable.
- **First fix.** The restore stored its base in that generation, if the base was at least as new as the damaged checkpoint. A second independent tester (a model)
  showed the refusal on real processes in three other cases: a damaged checkpoint newer than the base, deleted checkpoints, and damage after the restore.
- **Fix.** The object that records a succession holds the base of the restore, which is the proof. The checkpoint is needed only if that object is missing or damaged.
- **Tests.** `TestScenarioBackupsContinueAfterARestoreWithADamagedCheckpoint`, `TestDescentNeedsEitherTheCheckpointOrTheSuccession`.
- **Limit.** A backup that is newer than the base is not replaced, because it can be the only copy of flushes that the restore gave up.
