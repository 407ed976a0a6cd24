# Dropping a deferred blob sent subscribers no event

**Found by** an independent tester (a model). After `verify --drop-damaged`, a mirror kept 1,000 points that the cluster had lost, and lacked 500 that had returned.

**Cause.** The repair removed the blob from the root, and recorded nothing in the history of changes.

**Fix.** It records a deletion of all times of the stream, or of the stream itself if the blob had more than points. A catch-up then sends all points that remain.
If the repair cannot name the streams, it expires the cursors.

**Cost.** Subscribers receive the whole stream again. Unless the blob had only points, so do those that select by other tags, because its tags are unknown.

**Tests.** `TestMirrorRevertsTheMutationsOfADroppedDeferredBlob`, `TestRepairExpiresTheCursorsIfItCannotNameTheChangedStreams`.
