# A replica with one unreadable log file never started

- **Found by:** an independent reviewer (a model), by reading. It was shown on the in-memory disk, and not on a failing device.
- **Symptom:** a read of one `log-N` fails, as at a bad sector. Every start of the replica fails, although its peers have the records.
- **Cause:** only a wrong checksum counted as damage.
- **Fix:** the start skips the file, and registers the disk as rebuilding, as it does after the loss of the checkpoint. That succeeds only while the other members
  are a majority of complete disks: they answer, abstain for no journal and lack no record. Otherwise the replica exits and keeps the file. The inspection of a restore still fails on it.
- **Rejected:** treating the error as a wrong checksum. It can be transient, and common to several replicas, which would then delete every copy of a record.
- **Tests:** `TestLogOpensWithoutAFileWhoseReadsFail`, `TestDiskWithAnUnreadableLogFileIsRebuiltOnlyFromACompleteMajority`, `TestInspectionOfADiskWithAnUnreadableLogFileFails`.
- **Cost:** the disk gets a new ID. It keeps its other files.

## The first fix could delete the last copy

It took every member for complete that etcd did not show as rebuilding. An independent tester (a model) stopped one replica, destroyed the disk of another, and injected `EIO` into one start
of the third. That deleted its intact log, and 160 of 160 acknowledged points were lost, on real processes. The start now asks the other members, also if its own disk is already rebuilding.

After a restart of the whole group and a node, the others abstain. A permanent error then blocks that node's takeover until an operator replaces the disk.
