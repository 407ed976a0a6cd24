# An undo restored a value whose replacement was dropped as a damaged deferred write

- **Found by** an independent tester (a model), on real processes. A developer had taken it for correct, because the repair exposes the same value without a deletion.
- **Symptom.** The value 1 was deleted, and 2 was written while the range was damaged. `verify --drop-damaged` gave up that deferred write, and the undo restored 1.
- **Cause.** A repair recorded the intervals of dropped subtrees in the undo log, but not those of deferred blobs, which were stored nowhere else.
- **Fix.** The deferred list has the span of each blob's points. A repair adds it to the stream's undo records, and to the deferred deletions that have no record yet.
- **Cost.** An undo omits that whole span. If the list itself is dropped, the undo of an earlier deletion in its range restores no point.
- **Test.** `TestUndoOmitsTheValuesThatADroppedDeferredWriteHadReplaced`.
