# With over 16 producers in a range, a short outage failed the writes of a default Writer

**Found by** an independent tester (a model). Another saw 299 such failures in one saturated takeover with 220 collectors.

**Symptom.** 20 `Writer`s shared ranges, and were cut off for 15 s while a node restarted. Hundreds of writes failed with `may_be_stored`, although they had no retry timeout.
`phasordb collect` resends after that error: 23 of 40 collectors got it in three outages, and all 30,212 frames were stored.

**Cause.** The [fix of resent writes](write-takes-effect-twice.md) kept only 16 marks in the record of a range. So each flush or replay evicted those of active producers, and the next owner could not tell what was stored.

**Fix.** The record keeps each mark for at least 10 minutes, up to a limit that depends on the number of ranges ([protocol](../../../docs/internals/protocol.md#resent-mutations)).
Rejected: a higher fixed count, which short-lived producers would fill in every range. Exact positions, because the other producers write on.

**Test.** `TestManyProducersResendAfterFlushesAndMoves`. In the case above, 619 writes failed before the fix and none after it (one run each).
Rolling restarts had also failed the writes of connected `Writer`s behind a delay of 350 ms, in 2 of 3 runs. After the fix, none of 85,381 writes failed in three runs with 62 restarts.

**Cost.** etcd and each checkpoint have about 14 bytes for each recent producer of each range, and at most 2^21 of those. With 300 producers of 1,000 streams each and 2,048 ranges, a checkpoint had 2.6 MB.
With 142 producers of 40,000 streams and 16,384 ranges, it had 25 MB instead of 2 MB with 2 producers, and each server had 270 to 510 MiB of memory instead of 100 to 140 (two runs).

## What stays open

A write still fails if its producer is cut off for over 10 minutes and its range then moves, or if a range has more recent producers than the limit, which is 128 with 16,384 ranges.
To remove both limits, the marks would have to move to tree storage, which was not tried. `TestOneOfManyProducersResendsAfterALongOutageAndAMove` is an expected failure.
