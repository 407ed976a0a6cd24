# A restore and a backup ignored the second copy of a catalog

- **Found by** an independent tester (a model), on real processes. A search for the same mistake found the backup.
- **Symptom.** After the loss of an object with only first copies of catalogs, all points were readable, but `restore` demanded `--accept-data-loss`, and `backup-data` failed.
- **Cause.** The presence check, which nodes also use to confirm the object store, required the first copy. A backup could omit only the second.
- **Fix.** Both accept either copy, unless a tree needs the lost object too.
- **Tests.** `TestPresenceCheckAcceptsTheSecondCopyOfACatalogUnlessATreeIsMissing`, `TestLossOfTheFirstCopyOfACatalogBlocksABackupOnlyIfATreeIsMissing`.
