# An undo restored overwritten values that a repair had exposed

- **Found by** an independent tester (a model), who read the code. A developer (a model) reproduced it on real processes, and found the second case.
- **Symptom.** The value 1 was overwritten by a deferred write, and then deleted. `verify --drop-damaged` gave up that write, and the undo restored 1.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Over 8 MiB of deferred blobs precede the deletion | The span of the dropped blob ended with the flush that applied the next blob | That flush passes it on to the stream's remaining blobs, without the times of the later writes that it has applied | `TestUndoOmitsExposedValuesIfALaterFlushAppliesTheDeletion` |
| The deletion is unflushed | The repair marks only what the root has | The node waits for the replay of the range, and flushes, before it drops deferred writes | `TestUndoOfAnUnflushedDeletionOmitsWhatADroppedWriteHadReplaced` |

Passing on the whole span would [lose intact points](../history/undo-omits-write-after-dropped-blob.md). Applying all blobs up to the deletion at once would need unbounded memory.

The flush before a repair can apply a damaged blob from the cache. The command then reports a dropped part, although no write is lost.

**What remains.** If the deferred list itself is damaged, the flush before the repair fails for that range. It also skips a range whose replay takes over 10 s. The deletion then counts as one after the repair,
and its undo restores the exposed values. `TestUndoOfAnUnflushedDeletionOmitsWhatADroppedListHadReplaced` is an expected failure.

## A run beside the exposed value

Passing on the span without the times of later writes assumed that a later write replaces the exposed value. A run only adds a version, so the undo restored both (W24).
Passing on those times too would omit the run's intact points, and disabling the undo would omit all points of the deletion.

The flush now reads the intervals of the deletions that remain deferred. Where those cover the span, it applies a permanent deletion at the position of the dropped blob.
No query returns those points, and the tree to which the later undo record refers has only the later writes. Nothing is passed on, and `dropped_spans.go` shrank from 101 lines to 56.
A damaged blob among those deletions keeps the range's writes deferred until its repair, as a damaged older blob does.
