# An undo omitted intact points that were written after a dropped deferred write

- **Found by** an independent tester (a model), on real processes. It was a regression of [an earlier fix](undo-after-dropped-deferred-write.md), and in no release.
- **Symptom.** While a stream was damaged, 2 was written, then 3, and then the points were deleted. `verify --drop-damaged` gave up the write of 2. The undo succeeded, and restored none of the 100 points with 3.
- **Cause.** The span of the dropped blob was removed from the whole undo record, which also has the later blobs.
- **Fix.** The record has a permanent deletion of the span at the position of the dropped blob.
- **Test.** `TestUndoRestoresTheWritesThatFollowADroppedDeferredWrite`.
