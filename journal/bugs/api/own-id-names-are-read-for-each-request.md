# After a takeover, each request with further own IDs read the pending slices again

**Found by** the measurement that followed [an earlier fix](own-id-lookups-wait-for-each-other.md).

**Cause.** A lookup read only the names of the pending mutations, so requests that arrived one after another each needed a read for each of their ranges.

**Fix.** The first lookup in a range with inherited slices takes all [journaled names](own-ids-wait-for-the-object-store.md) of that range. It discards them if a stream was deleted meanwhile, because a deletion by ID needs no entry.

**Result.** One `Writer` had 24,000 streams with `sequential_ids` and `streams_per_call: 10`, on three nodes and four cores of a busy host. These are the stalls after a kill, in seconds.

| Build | Runs |
| --- | --- |
| Before the names were journaled, and before the [shared reads of slices](../storage/queries-of-a-large-pending-key.md) | 0.84, 0.96, 1.4, 3.3 |
| With those changes | 1.9, 1.9; and with only the shared reads 2.6, 2.7 |
| With this fix | 0.63, 0.71, 1.4, 2.1; in its final form 1.0, 2.3 |
| Derived IDs | 0.18, 0.28, 0.51 |

Only two runs each of the first and the third row alternated. The spread is larger than any gain, so the stall stays a known issue. Each range still needs one read, for which a replica decodes the layouts of whole segments.

**Tests.** `TestOneReadAfterATakeoverFindsAllNamesOfARange` and `TestDeletionByIDDuringTheListingOfNamesFreesItsID`. `TestKnownIssueOwnIDWaitsForTheNamesOfAPendingSlice` is an expected failure.
