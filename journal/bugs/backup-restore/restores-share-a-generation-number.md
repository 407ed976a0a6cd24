# Two restores shared a generation number, and a backup replaced a newer one

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](second-restore-replaces-newer-backup.md).
- **Symptom.** A restore was killed after it had stored its succession. A second one accepted an outdated copy of the object store, and a third the original.
  `backup-data` then succeeded, and the backup lost all 5,000 points of a stream that the copy lacked.
- **Cause.** The second restore could not see the objects of the first, and chose the same generation number.
  The proof of descent linked successions and checkpoints by that number, and so followed the record of the killed restore.
- **Fix.** A restore gives its generation a random ID. Successions, checkpoints, data backups and the config store's mirror compare the number and the ID.
- **Cost.** One field in `ClusterConfig`, which earlier releases keep unread, and longer names below `successions/`. Two restores that both ran an earlier release stay indistinguishable.
- **Tests.** `TestReturnToAnObjectStoreWithAnInterruptedRestoreKeepsTheNewerBackup`, `TestInterruptedRestoreProvesNothingAboutAnotherWithItsGenerationNumber`,
  `TestBackupWithoutAVersionVectorIsReplacedOnlyByItsOwnGeneration`, `TestCheckpointOfAnotherRestoreWithTheSameGenerationIsNoAncestor`.
