# After a takeover, writes with own IDs waited for the object store

**Found by** a review of the [comparison of names](../../decisions/owner-compares-names.md), before a release had it.

**Symptom.** With the object store down and one of three nodes killed, a request of 300 such streams got 503 after 30 s, for as long as the outage lasted. It now takes 0.03 s, and one under other names gets `invalid`.

**Cause.** The new owner compares each name with the stored one, which was only in the metadata of the range.

**Fix.** An owner journals those names again with their first write after each flush. It has compared them, so the next owner takes them from the pending slices, and reads the object store only for the other streams.
That also takes the object store out of an ordinary takeover of live streams. The names count once `own_ids` is complete, which now requires that every slice of 0.5.0 is replayed.

The first version waited for a change of the state's revision, which a node's own flush does not cause. The fake config store of the unit test did, so only the real processes showed it.

**Still open.** A stream that was idle since the last flush, or is new, is in no slice. A derived name whose ID is in `own_ids` is not trusted, because an owner before the finalization did not compare it.
Accepting such a write first and comparing later could lose an acknowledged write. A digest of all names in the config store would take 16 bytes or more for each stream there, and was not built.

**Tests.** `TestLiveStreamsWithOwnIDsNeedNoObjectStoreAfterATakeover`, `TestJournaledNamesCountOnlyOnceEveryOwnerHasComparedThem` and `TestLayoutNoticesAFlushThatKeepsTheRevisionOfTheState`.
`TestKnownIssueIdleStreamWithAnOwnIDWaitsForTheObjectStore` is an expected failure.

**Cost.** The name and the tags of each such stream are journaled once more for each flush.
