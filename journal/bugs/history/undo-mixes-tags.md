# An undo gave a stream tags that it never had

**Found by** an independent tester (a model). Within one flush interval, a stream with `unit=V` was deleted, created with `unit=kV`, tagged `nominal=110` and deleted.
The undo of both deletions gave it `unit=V, nominal=110`.

**Cause.** The undo replayed the record without its deletions, which joined the first description with all later changes of tags.

**Fix.** It restores the metadata that the stream had just before the last deletion, as it does if a flush separates the two.

**Test.** `TestUndoRestoresTheLastTagsWhereverTheFlushesWere` tries every placement of flushes.
