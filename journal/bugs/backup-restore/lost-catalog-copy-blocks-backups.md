# The loss of a catalog's second copy blocked all backups

**Found by** an independent tester (a model), in the unreleased [second copies](../storage/damaged-catalog.md).

**Symptom.** An object with only second copies of catalogs was lost. Every point was readable, but each backup failed with `data_loss`. That outlasted
`--drop-damaged`, until the intact snapshots that referred to the object were deleted.

**Cause.** A backup required every object that a tree's root reaches.

**Fix.** It omits such an object. It still reads a copy of each new catalog back from the destination.

**Test.** `TestLossOfTheSecondCopyOfACatalogBlocksNoBackup`.

**Cost.** `verify` reports the missing copy in a cluster that is opened from that backup.
