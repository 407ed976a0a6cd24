# A replica's memory grew with its segments during an outage

- **Found by:** two independent model testers.
- **Symptom:** while nothing could be flushed, every replica of a group passed `--memory-limit` with under a fifth of its quota in use.
  With 16,384 ranges it grew by 1.17 MiB/s, so the hour of outage that the manual plans for needed 4 GiB.
- **Cause:** each segment kept its index and its unreleased ranges in memory, at about 100 bytes for each range, and only records were counted. A start loaded all indexes again.
- **Fix:** [only the newest indexes stay](../../decisions/paged-segment-index.md). The other parts that grow with the segments are counted too: writers wait for the outlines
  of segments without a file, and the reported quota falls when the remaining 1 to 4 KiB of each segment reach their limit.
- **Tests:** `TestUnreleasedSegmentsKeepNoIndexAboveTheLimit`, `TestQuotaIsFullWhenSegmentsReachTheirMemoryLimit`, `TestWritersWaitWhileOutlinesExceedTheirMemoryLimit`.
  The other tests of `index_cache_test.go` compare a replica that evicts with one that does not. The testers' scripts pass, with 663 MiB and 1,065 MiB.
- **Cost:** a replay of old segments needs more of the replica's processor time. An outage of several hours can end in `journal_full` before `--quota` is full.
  A segment whose evicted header is damaged on every replica is not freed before its journal is deleted.
