# A subscriber's other streams waited for a deferred read after all

**Found by** a review of the deferred reads of [runs](../../../docs/internals/runs.md#subscriptions).

**Symptom.** While a session could not read the stored points of a stream, the deletion of that stream, an update of its tags, or a further range made all streams of the node wait for that read.

**Cause.** Each of those required the read. But a deletion supersedes the unread times, those times do not depend on the selection, and only the joining range needs a progress.

**Fix.** A deletion discards the times, an update of tags passes, and an offer is postponed while the live ranges continue. No read is required any more.

**Tests.** `TestDeferredReadDelaysNoWriteBehindAChangeOfItsStream`, which replaces an expected failure, and `TestOfferThatWaitsForADeferredReadDelaysNoLiveWrite`.

**Cost.** A stream that has left the selection can still get its earlier times, with the values that they have at the read. A catch-up does the same.
