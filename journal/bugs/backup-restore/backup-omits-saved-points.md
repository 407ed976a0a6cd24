# Backups omitted the points that a repair had saved

- **Found by:** an independent model tester, in the manual.
- **Symptom:** after `verify --drop-damaged`, the intact points were only in `salvage/`. The next backup dropped their objects, and did not copy those files.
- **Fix:** a backup copies `salvage/`, and copies a truncated file of it or of the audit log again.
- **Test:** `TestBackupHasTheSavedPointsOfARepairAndTheWholeAuditLog`.
- **Not possible:** keeping those points in the cluster. If 2 replaced 1 and the node above both is lost, the objects are the same as if 1 had replaced 2 under another owner, or as if both had been deleted.
- **Not done:** saving statistics, for which no import exists, and leaves of an object whose header, index and trailer are all damaged, for which nothing names the stream.
