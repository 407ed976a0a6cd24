# An undo read all points between two distant deletions

**Found by** an independent tester (a model), in the fix of [the interrupted undo](interrupted-undo.md).

**Symptom.** Two intervals of 100 points were deleted within one flush, and one point of the first was written again. Their undo read the whole stream, 10 MB
instead of 32 kB, while the node's flushes waited. A damaged leaf between the intervals failed it.

**Cause.** One batch of compared points spanned both intervals, and the present points were read for its whole span.

**Fix.** A batch is compared separately for each restored interval.

**Test.** `TestUndoReadsNoPointsBetweenDistantDeletions`.
