# One flipped bit silently made the deletions of a range permanent

**Found by** an independent tester (a model). After one bit flipped in the record of one deletion, an earlier deletion of another stream could not be undone.
The list of deletions was empty, and `verify` found no damage.

**Cause.** An undo must know all later deletions, so a damaged page hides the earlier ones. Readers treated such a page as empty, and only logged it.

**Fix.** Directories and pages are stored twice, and readers fall back to the second copy. It follows the first in the same object, so the collector and backups need
no change, but the loss of the whole object still loses both. A list then fails with `data_loss`. `verify` reports the damage, and `--drop-damaged` repairs it.

**Cost.** The copies need format version 4, and double the bytes of pages, but not of deleted points. A lost page blocks the lists and undos that cover its range until the repair.

**Tests.** `TestOneDamagedByteOfAnUndoLogMakesNoDeletionPermanent`, `TestDamageOfAnUndoLogIsReportedAndDropped`.
