# An empty object in the destination stalled every backup

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** An object of the destination was truncated to 0 bytes. `backup-data` had neither ended nor printed anything after 10 minutes.
- **Cause.** `hasObject` reads the first byte, and returned `ErrOutOfRange` as an error, which is retried. [The check of the catalog copies](later-backups-lack-omitted-catalog-copy.md) extended that to the objects of unchanged ranges and old snapshots.
- **Fix.** An empty object counts as absent, so a backup that checks it copies it again.
- **Test.** `TestEmptyObjectCountsAsAbsent`.
