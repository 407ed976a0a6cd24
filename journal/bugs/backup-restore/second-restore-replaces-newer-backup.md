# After a return from an outdated object store, a backup replaced a newer one

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](succession-lets-older-data-replace-backup.md).
- **Symptom.** A restore accepted an outdated copy of the object store, and a second one the original store, both with `--accept-data-loss`.
  A stream that the copy lacked stayed empty, and `backup-data` then deleted its 5,000 points from the backup.
- **Cause.** The first succession is only in the copy. Without it, a backup assumed that the cluster continues the store's last checkpoint of the earlier generation.
  A restore that reverted some ranges to that checkpoint assumed the same for all others.
- **Fix.** A missing succession is tolerated only if the store has a checkpoint of that generation, as after a restore by an earlier release.
  A restore that reverts ranges records the store's checkpoint only if its base descends from that within one generation.
- **Cost.** After a restore onto an object store that lacks the last generation, `backup-data` needs an empty destination, even if the backup is older than that store.
- **Tests.** `TestReturnFromAnOutdatedObjectStoreKeepsTheNewerBackup`, `TestGenerationThatBeganInAnotherObjectStoreEndsTheDescent`,
  `TestRevertedRangesContinueTheStoredCheckpointOnlyIfTheBaseDoes`.
