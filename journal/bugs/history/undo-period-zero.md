# An undo period of 0 left unflushed deletions undoable

**Found by** an independent tester (a model). A stream was deleted, and the period was set to 0, and to 7 days 20 s later. An undo then restored all points.

**Cause.** Only flushed records expired, and only in the background.

**Fix.** Setting the period to 0 makes each owner flush and remove all its records before the call returns. A cutoff time in the settings would need no flush, but a node
with a slow clock would then make a later deletion permanent.

**Cost.** The call flushes all nodes. It fails, with the period already set, if a range is unavailable or damaged, or if the work exceeds 30 s.

**Test.** `TestUndoPeriodOfZeroMakesUnflushedDeletionsPermanent`.
