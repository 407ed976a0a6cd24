# Concurrent tag updates exceed the limit, or recreate a deleted stream

**Found by** a review of the code by a model. The test reproduces both.

**Symptom.** Two concurrent updates left 128 tags. An update beside a deletion left the stream with those tags and no points.

**Cause.** The client checks both conditions before it sends the update.

**Fix.** None. The owner merges updates into a delta that does not know the stored tags, and a replay must give the same result wherever the flushes fall, as [the design](tag-updates.md) explains.
A check before the journal append needs a read of the stored metadata that is ordered with all pending writes of the range. That was not built.
A second check in the client cannot tell such a stream from one that a writer has just created again, and deleting that one would lose points.

**Test.** `TestConcurrentTagUpdatesKeepTheLimitAndDeletions` is an expected failure.
