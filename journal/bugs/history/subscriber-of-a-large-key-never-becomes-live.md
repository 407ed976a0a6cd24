# A subscriber of a large key never became live after a change of owner

**Found by** a run of one key with 20,000 streams at 120 Hz, in which a fast subscriber stayed 8 to 40 s behind for minutes.

**Symptom.** With 20 ms of latency to the object store, and all processes on four cores, the subscriber received 0.5 M points/s after the kill of the owner, of the 2.4 M that were written. After 80 s, it was 80 s behind.

**Causes.**

1. The storage knows only the flush of a point, so each catch-up sent all points since the last flush before its start. That took longer than the log lasts, so the next catch-up did the same.
2. The end of a replay, which spares the first catch-up the rest of the slice, was kept as points. One block of such a key exceeded that limit.
3. A page had at most 32 streams and 32,768 points, and took several round trips.

**Fix.**

1. While a node has subscribers, it keeps the timestamps that its writes had in each second, as a few intervals, for an hour. A catch-up omits the writes outside those. Deleted intervals are still sent whole.
2. The end of a replay is kept as such intervals too, which needs no limit and no timer.
3. A page doubles while the subscriber waits for it, up to 32 times, for eight sessions of a node. Its streams share their reads, from the time at which the changes of the previous page began.

| Build | Result, of one run each |
| --- | --- |
| Before | 80 s behind after 80 s |
| With 1 and 2 | 60 s behind after 60 s: the first catch-up never ended |
| With all three | At most 15 s behind, and live 24 s after the kill |

Until the replay had ended, it left the catch-up a third of a core ([S57](../../../docs/known-issues.md)).

**Tests.** `TestCatchUpRepeatsNoEarlierWriteOfTheSameFlush`, `TestCatchUpOfManyStreamsNeedsFewRoundTrips` and `TestWriteHistoryCoversEveryLaterWrite`.

**Cost.** A node with subscribers decodes the timestamps of each write once more. Catch-ups can use about 100 MiB more. After a replay, a catch-up can repeat a deletion of the slice, and the points that follow it.

**Still open.** An independent model tester ran two clusters on four cores, with a key of 40,000 streams and repeated kills. Its catch-ups waited for admission slots, and delivered about 60 streams a second until the replay ended.
That was before subscriptions had [their own share](shedding-starves-subscriptions.md), and was not repeated. With one cluster on those cores and two kills, 40,000 streams at 1 Hz were at most 7 s behind, also while an outage kept the slices pending.
