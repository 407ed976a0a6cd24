# A flush has bounded memory, and keeps what succeeded

All figures are single runs on a shared 32-core host with a load average of 30 to 280, unless stated. Memory and request counts
are reliable. Times show only large differences.

## Problem

Valid writes could make a flush too large or too slow, and the same writes then failed the replay on each successor.
A node with the default flags is sized at 1,152 MiB.

| Input | Commit 89c00c8 | Cause in the profile | Now |
| --- | --- | --- | --- |
| 180 M overwrites of 1,200 times (29 MiB) | 3,054 MiB | 92% was one decoded chunk for each overlapping run | 188 MiB |
| 60 M random times | 1,408 MiB; other writes waited 30 s | The same, and all new leaves were held until the stream ended | 620 to 671 MiB; 0.35 to 0.54 s |
| 6 M streams of one point, on 3 nodes | 2,201 MiB | The limit counted about 130 bytes for a stream; layouts took half of the heap | 991 and 1,017 MiB |
| 2,016 scattered corrections and a crash, 20 to 100 ms for each request | Unreadable when the run ended after 31 s; 288 corrections flushed in 49 s | Two sequential reads for each; the controller restarted the step | Readable after 3, 6 and 11 s; 2 to 6 s |
| 30% of requests get 503, 2,500 streams, one crash | 6 and 8 flushes failed; replay 14 and 23 s; nothing collected in 40 s | Four attempts fail 0.8% of requests, and each discarded a flush | None failed; 5 and 8 s; collected after 13 s |

## Overlapping writes

| Option | Result |
| --- | --- |
| Merge groups of runs into new chunks first | Not built. Interleaved chunks can compress far worse than their inputs, so it has no bound |
| Merge in the write buffer | Not built. It would delay writes and queries |
| Passes that decode one chunk at a time, and keep the earliest points | Kept. It serves queries too |

`BenchmarkOverlap`, 8 M points, in ns for each point, with passes of 2^19 points:

| | Repeated | Interleaved | Random |
| --- | --- | --- | --- |
| A heap of all runs | 45 | 1,177 | 2,038 |
| Passes | 23 | 432 | 827 |
| With a pass's end estimated from the previous density | 21 | 311 | 623 |
| With a merge without branches (removed) | 21 | 395 | 621 |

Mispredicted branches were the wrong guess: repeated decoding dominates, so a pass now has 2^20 points. Passes and the early upload of
leaves alone took the overwrites to 260 MiB. The number of passes grows with the input, so a late point counts 16 bytes against the
buffer limit. That took them to 188 MiB, and counts 61 instead of 48 MiB for a node with 1% of late points.

Random times still rewrite the whole tree in each flush, which takes 15 s at the end. Smaller flushes would do that more often. The last
quarter of the buffer is therefore reserved for other ranges. The producer of the random times still waits for a flush, and exceeded a
retry timeout of 20 s in two of three runs. Pacing it is left to admission control.

## Concurrent reads

The update stays sequential, and each level prefetches the entries that it will need. A goroutine and a cursor for each subtree would
decode a wide chunk once for each subtree. 200 corrections took 411 round trips, and now take at most 16. Prefetching alone made the
2,016 corrections readable after 14 s, beside 11 s with all changes.

The first prediction ran a second cursor over the writes for each batch. With 9 M random times over 19 M stored ones, that flush took
25 s. Marking entries from one chunk at a time, and skipping chunks whose entries are all marked, took it to 10 s.

## Many streams

| Change, cumulative | Peak of a node |
| --- | --- |
| A stream counts as 1 KiB; a flush limits the bytes of its open catalogs | 2,072 MiB |
| The garbage collector searches range by range. It had parsed a catalog for each stream, 256 at once | 1,382 and 1,480 MiB |
| It keeps no object index after the search, and a client resets its layouts after 131,072 small ones (measured together) | 991 and 1,017 MiB |

Other writes still waited 2 to 12 s in these runs, against 7 s before, and the last two runs each sealed one node, against five.

## Failed requests and slow ranges

- The S3 library's retry loop covers every operation, so it got 16 attempts and shorter delays instead of a second loop around it.
- A range that cannot be read is left out, if the checkpoint can be read. Otherwise the node or the store is at fault, and the failure
  counts against the node. Without that check, one unreadable object would get every owner sealed in turn.
- Finished ranges commit every 2 s. Separate flushes of a few ranges each would multiply the objects of every ordinary flush.
- Never moving a replay that advances would leave a throttled survivor with all its ranges. Only the running step is protected: the ranges
  behind it move at once, and its own move after it commits or stalls.

These four were not timed separately. Each has a test.

## Ordinary flushes

`GOMAXPROCS=1 go test ./internal/storage/tree -run xx -bench 'Ingest|Replay'`, three runs of both versions side by side, in ns of flush for
each point. Stored bytes are equal, and reads are equal or within their spread.

| | node | late | wide | day | future | Replay, 360 | Replay, 12,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.0 to 13.4 | 30.7 to 36.8 | 14.3 to 16.2 | 10.8 to 13.1 | 8.8 to 10.3 | 27.9 to 36.3 | 5.8 to 7.6 |
| After | 10.4 to 12.3 | 30.6 to 33.8 | 12.9 to 17.9 | 9.2 to 12.0 | 10.1 to 12.5 | 27.1 to 34.4 | 6.1 to 7.8 |

All ranges overlap. The median of `future` is 14% higher, which this host cannot separate from noise.

## Not bounded

The catalog and the metadata of one range are single blobs, so their rewrite grows with the range's streams and tags. Splitting them
needs a new format.
