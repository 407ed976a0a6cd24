# Backups ended after a complete restore with a damaged checkpoint

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The object store's last checkpoint was damaged, and a restore from the replicas was complete. `backup-data` then refused its destination as that of another cluster.
- **Cause.** A backup proves its descent by the last checkpoint of the earlier generation, and the restore left that unreadable.
- **Fix.** The restore stores its base in that generation, if the base is at least as new as the damaged checkpoint.
- **Test.** `TestScenarioBackupsContinueAfterARestoreWithADamagedCheckpoint`.
- **Limit.** An empty destination is still needed if the restore accepted the loss of a newer checkpoint, or if the damage occurs between the restore and the next backup.
