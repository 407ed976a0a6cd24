# A replica with one unreadable log file never started

- **Found by:** an independent reviewer (a model), by reading. It was shown on the in-memory disk, and not on a failing device.
- **Symptom:** a read of one `log-N` fails, as at a bad sector. Every start of the replica fails, although its peers have the records.
- **Cause:** only a wrong checksum counted as damage.
- **Fix:** the start skips the file, and registers the disk as rebuilding, as it does after the loss of the checkpoint. That succeeds only while the other members
  are a majority of complete disks. Otherwise the replica exits and keeps the file. The inspection of a restore still fails on it.
- **Rejected:** treating the error as a wrong checksum. It can be transient, and common to several replicas, which would then delete every copy of a record.
- **Tests:** `TestLogOpensWithoutAFileWhoseReadsFail`, `TestDiskWithAnUnreadableLogFileIsRebuiltOnlyFromACompleteMajority`, `TestInspectionOfADiskWithAnUnreadableLogFileFails`.
- **Cost:** the disk gets a new ID. It keeps its other files.
