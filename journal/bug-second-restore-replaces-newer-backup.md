# After a return from an outdated object store, a backup replaces a newer one (open)

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](bug-succession-lets-older-data-replace-backup.md).
- **Symptom.** A restore accepted an outdated copy of the object store, and a second one the original store, both with `--accept-data-loss`.
  A stream that the copy lacked stayed empty, and `backup-data` then deleted its 5,000 points from the backup.
- **Cause.** The first succession is only in the copy. Without it, a backup assumes that the cluster continues the store's last checkpoint of the earlier generation.
- **No fix yet.** Refusing every missing succession would end the backups after a restore by an earlier release, which records none.
- **Test.** `TestReturnFromAnOutdatedObjectStoreKeepsTheNewerBackup`, an expected failure.
