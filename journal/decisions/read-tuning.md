# Tuning the reads

## The problem

[Fleet-wide reads](fleet-reads.md) were timed only through the Go client, on 32 cores. The goals are for Python, with four nodes and the client on 8 cores.
`fleet-reads` now has those rows. They showed that an event into Python was limited by the node that receives the request, and that every filtered or resampled batch read one stream at a time.

"Shared cores" below are 4 cores of a host with a load average of 30 to 50. There, the same query varies by 15% and sometimes by a factor of two.

## Measurements on 8 cores

This is one run on 8 virtual cores of a quiet host, with S3 latency. It had the new Python client, cache and whole leaves, but **not** the larger read-ahead, the staggered groups or the turns of partitions.
The final code has not been timed there. The requests include those of the garbage collector.

| Query | Cold | Requests | Repeated |
| --- | --- | --- | --- |
| 10 s of 40,000 streams into Python | 2,507 ms | 5,155 | 976 to 1,572 ms |
| The same, keyed | 1,750 ms | 2,855 | 799 to 852 ms |
| The same, plain, into Go | 1,250 ms | 3,000 | 518 to 622 ms |
| Sags in 8,000 voltages for 8 minutes | 679 ms | 1,023 | 185 ms |
| The latest points, into Go | 175 ms | 176 | 58 to 94 ms |
| Completeness of 8 minutes | 1,741 ms | 3,580 | 922 ms |

## Where an event spends its time

In that run, the nodes used about 3.8 CPU seconds for a repeated event:

| Work | CPU seconds |
| --- | --- |
| Allocation and garbage collection, which the rows below partly include | 1.3 |
| Encoding, sending and decoding the responses of the owners | 0.7 |
| Decoding the leaves | 0.6 |
| Parsing the tree nodes, and the cache | 0.5 |
| Building the pages | 0.3 |
| Writing 388 MB to the client | 0.25 |

Python needs 0.2 s to receive that, and 0.08 s to arrange the frame. The goal of 0.5 s thus needs both a third less work and an even load on all cores.
The receiving node decodes in the class of long queries, which has three of 8 processors.

| Change | Effect |
| --- | --- |
| Python receives into one NumPy buffer, sorts the names in Arrow, and fills the frame in threads | 0.4 CPU seconds in Python. An earlier measurement of the old code, with cold memory, had 1.8 |
| Owners send the leaves at the bounds as they are, and the receiver decodes only their needed start | **No measurable gain** on shared cores: 3.6 to 4.4 CPU seconds with it, and 3.7 to 4.3 without, apart from one series with 7.1. The owners save the encoding, but the responses double |
| Streams in the order of their ranges need no shared round | With 96 MiB of read-ahead, a cold event took three waves of requests, in 1.75 s. It now has one |
| Those groups start 25 ms apart | Not measured apart. Started together, they all ended together, and the lookup of status streams waited behind them: the first byte came after 2.7 of 3.8 s |
| Up to 128 MiB more room for garbage during a burst | No gain beyond the noise, so it was not kept |

Before the groups were staggered, three alternating runs on shared cores took 2.2 to 2.4 s, against 2.4 to 2.6 s before.
We had expected far more from the whole leaves. They stay until they are compared with many nodes on separate hosts, where the receiver is the only limit and they probably lose.
A client that stops setting `accepts_partial_blocks` needs no change of the protocol.

The next candidates are the buffers of the RPC library, which allocate 470 MB while they grow to hold 157 MB, and the times, which are decoded and compared for every stream.

## The cache

The cache admitted an item only if it had been used more often than the one that it would evict. A test read five events of 38,000 blobs three times each, in 128 MiB.
The second reads hit 100, 100, 84, 66 and 0%, and the third read of the last event 7%. A node that has run for a while would so never hold a new event, although a benchmark after a restart does.

CLOCK was tried next, and hit 36% in one repetition: the used items of old events went behind the new ones. Plain LRU hits 100%. Flushes and long scans already bypass the cache.

## Many scans

A filtered or resampled stream is a join with its status stream. The joins of a group now start from pages that were fetched together, so the rules for samples exist once.

| Query, on shared cores | Before | After |
| --- | --- | --- |
| Dask, 72 million points of 2,000 keyed streams: time; CPU seconds; requests | 113 s; 42; 57,000 | 4.2 to 8.4 s; 3.7 to 6.5; 1,200 to 5,900 |
| One day of one stream with `rate=10`, repeated, in three alternating runs | 1.7 to 1.8 s | 0.8 to 1.0 s |

- Groups of a fixed 2,048 streams had pages of 8 KiB, which the margins of `rate` exceed. Every stream then sent its own request, and 20,000 took 98 s. Groups now adapt to the sizes of their streams.
- Only three partitions got full batches on a node, and Python sent all to the same one. With small batches, 288 million points took 51,000 requests.
  Partitions now go to their owners, and wait for the memory.
- Reading unflagged streams as stored ones is limited to snapshots. In live data, a late write could add flagged samples after their count.
- An aggregate could have held a leaf of each stream, as a join does, but that is 1.9 GB for 40,000. Slices of time need 96 MiB, and decode the leaves at their bounds twice.

## Flagged periods

Counts, bounds and the largest gap cannot prove that a stream and its status stream have the same times, because 120 Hz has two distances in nanoseconds.
Summaries now have a sum of 64-bit hashes of the times. It takes 9 bytes for each leaf, which is 0.5% of noisy data. A plain sum of the times would miss jitter that cancels out.

A flush computes it, and not the write buffer, whose summaries are also stored before the finalization. Existing leaves get none, because that would read all history.
Its first version took 5% of a node's time in `peer`.

## Not solved

- The latest points of 40,000 flushed streams take 58 to 94 ms through the Go client, 112 ms for live streams, and 235 to 253 ms through Python, which also lists them and reads their flags.
  No single cost dominates. 30 ms would need columns in the protocol, and a path on the owners without a reader for each stream.
- The status lookup adds 0.3 to 0.5 ms to 1,000 windows of one stream: 19% with a placement key, and 36 to 39% without.
- `relative_to=median` reads a leaf at each of its 32 bounds, and makes three calls for each stream that covers less than half of the interval.
- Without a placement key, the Go client's windows still need the ranges that could have a status stream. Answering without them could include flagged samples silently.
