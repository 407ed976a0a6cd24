# Later backups do not add an omitted copy of a catalog (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** An object with one copy of a catalog was missing during a backup, and returned before the next. All points of the opened backup were readable, but `verify` reported damage. That catalog has only one copy in the backup.
- **Cause.** `treewalk.Walker.ListUnsharedObjects` skips each catalog pointer that the previous backup's root has too, without checking that the destination has its object.
- **Fix.** None was tried, for lack of time to check one. The likely fix adds `tree.ListCatalogCopyObjects` to the inventory and the copied names of every backup. `copyObjects` skips those that the destination has.
- **Test.** `TestLaterBackupAddsAnOmittedCopyOfACatalog`, an expected failure.
