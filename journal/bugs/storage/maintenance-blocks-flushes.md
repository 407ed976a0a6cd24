# The end of an undo period, and a repair, stopped all flushes of a node

**Found by** two independent testers (models). With 60 ms for each read, the expiry of 1,000 deletions stopped a node's flushes for over a minute, and
`verify --drop-damaged` for over 40 s. Writes to intact ranges failed with `overloaded`.

**Cause.** Both read whole trees, one request at a time, while they held the mutex of the flusher.

**Fix.** Both read before they take the mutex. The expiry then only adds the objects that it has found to its hints. The repair only checks that the current
root still reaches each damaged blob, because a flush may have replaced that by intact points. Leaving the whole walk to the collector needs no plan, but it hints at all objects of
a stream for a short deletion, and samples the blobs of large objects. It remains as the fallback for a record without a plan.

**Tests.** `TestFlushThatEndsAnUndoPeriodReadsNoDeletedTree`, `TestRepairReadsNoLeafAndKeepsPointsThatReplacedTheDamage`.
