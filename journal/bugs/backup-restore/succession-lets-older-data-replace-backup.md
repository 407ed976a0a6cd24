# A succession let older data replace a newer backup

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](backups-end-after-damaged-checkpoint.md).
- **Symptom.** After a restore with `--accept-data-loss` onto an outdated object store, `backup-data` replaced a backup of 5,000 points by one of 100, and deleted their only copy.
  A copy of the object store without checkpoints, opened with an old `--backup`, also replaced the backup of the original.
- **Cause.** The succession held the base of the restore, although ranges had returned to the object store's older checkpoint.
  The copy reused the generation of the original's restore, and so inherited its succession.
- **Fix.** The succession holds the object store's checkpoint if the store lacks roots of the base. A restore chooses a generation above those of all successions.
- **Tests.** `TestRestoreOfAnOutdatedObjectStoreKeepsTheNewerBackup`, `TestRestoreWithoutCheckpointsReusesNoGenerationOfASuccession`.
