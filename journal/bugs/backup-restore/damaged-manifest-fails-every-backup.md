# A damaged snapshot manifest in the destination failed every later backup

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Each backup failed with "its unneeded objects remain", also after the manifest was deleted. The opened backup answered that snapshot with `data_loss`.
- **Cause.** A backup skipped each snapshot that the previous one listed, without reading its manifest.
- **Fix.** It copies a snapshot again if the manifest is missing or corrupt.
- **Test.** `TestBackupReplacesADamagedSnapshotManifest`.
- **Cost.** Two reads of the destination for each snapshot and backup.
