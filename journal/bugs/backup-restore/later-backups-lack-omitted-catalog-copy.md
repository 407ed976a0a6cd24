# Later backups did not add an omitted copy of a catalog

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** An object with one copy of a catalog was missing during a backup, and returned before the next. All points of the opened backup were readable, but `verify` reported damage. That catalog has only one copy in the backup.
- **Cause.** `treewalk.Walker.ListUnsharedObjects` skips each catalog pointer that the previous backup's root has too, without checking that the destination has its object.
- **Fix.** Every backup copies those objects with a catalog of its live data or its snapshots that the destination lacks. Doing so in `CopyRanges` failed the test, because no call includes an unchanged range.
- **Cost.** Each backup checks those objects in the destination, also for unchanged ranges.
- **Test.** `TestLaterBackupAddsAnOmittedCopyOfACatalog`.
