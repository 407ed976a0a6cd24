# Tuning the reads

## The problem

[Fleet-wide reads](fleet-reads.md) were timed only through the Go client, on 32 cores. The goals are for Python, with four nodes and the client on 8 cores.
`fleet-reads` now has those rows. They showed that an event into Python was limited by the node that receives the request, and that every filtered or resampled batch read one stream at a time.

"Shared cores" below are 4 cores of a host with a load average of 30 to 50. There, the same query varies by 15% and sometimes by a factor of two.

## Measurements on 8 cores

This is one run on 8 virtual cores of a quiet host, with S3 latency. It had the new Python client, cache and whole leaves, but **not** the larger read-ahead, the staggered groups or the turns of partitions.
[Later runs](#the-second-pass) have those. The requests include those of the garbage collector.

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

## The second pass

We first logged the phases of an event into Python. The four nodes, the S3 proxy and Python shared 8 cores of a quiet host, with 3 minutes of history.
The table has milliseconds from the request, as the range of three runs. The limit of a round trip to S3 is 100 ms, because each phase waits for its slowest request.

| Phase | Limit, repeated; cold | Repeated, before | Repeated, after | Cold, before | Cold, after |
| --- | --- | --- | --- | --- | --- |
| The streams are listed | 10; 110 | 38 to 44 | 31 to 44 | 131 to 193 | 148 to 166 |
| The status words are counted | 20; 120 | 144 to 214 | 184 to 229 | 315 to 810 | 319 to 1,006 |
| The conflicts are checked | The same | 250 to 344 | 76 to 107 | 811 to 1,028 | 226 to 282 |
| The last page has arrived | 60; 330 | 310 to 349 | 274 to 321 | 832 to 1,020 | 720 to 946 |
| The last byte is sent | 270; 520 | 572 to 645 | 431 to 528 | 1,087 to 1,356 | 866 to 1,279 |
| Python has the frame | 330; 580 | 619 to 838 | 496 to 684 | 1,291 to 1,447 | 932 to 1,361 |
| CPU seconds of the nodes | 0.6; 1 | 2.4 to 3.5 | 2.1 to 2.9 | 4.9 to 6.7 | 4.3 to 5.9 |

The limits assume that one connection carries the 388 MB in 0.25 s, as measured, and that the rest is free. The last two rows have three repetitions of each run, and the others its last one. The first byte waits for the second and third rows.
"After" has the first six changes below. They ran only together on that host, so the other figures are from profiles, counts and the phases.

| Change | Its own effect |
| --- | --- |
| The check for conflicts starts with the scan, and skips trees whose top entries have none | It used to start with the first output, behind all pages. It now ends 150 to 270 ms earlier, and 560 to 800 when cold |
| Arrow is charged 2 ns for each byte instead of the 10 of text | A profile has 0.7 ns. Under congestion, an event was charged 3.9 s and paused in proportion. Not timed apart |
| A response has a length, and is read into one buffer | 88 MB allocated for it instead of 198 |
| Equal times are decoded once | Decoding, copying and comparing them took about 0.2 of the 1.8 CPU seconds of the receiving node |
| A listing of cold ranges also reads their catalogs | The first nodes of the trees are requested about 100 ms earlier |
| A query of an interval indexes only the unflushed chunks in it | Not measured, because the workload queries flushed streams |
| The status lookup takes one stream of each device, and large reads of trees are parsed in the class of long queries | **No gain shown.** The lookup builds 2,000 quantities instead of 40,000, but the next run was on a slower host |
| `relative_to=median` skips the 32 windows of a stream whose extremes exclude an excursion | 0.9 CPU seconds for 8,000 voltages, of which 320 sag, against 9.7. These are runs on shared cores at different loads |
| Windows with `max_windows` start beside the question for kept statistics, and the check for conflicts beside them | The HTTP query takes 4.0 to 4.3 ms in two quiet runs, against 3.4 and 4.4 for 0.4.0. On shared cores it had taken 7.9, against 4.1 |

These attempts failed:

- **Four parallel requests from Python**, each for a quarter of the ranges and to another node, took 548 to 828 ms, against 480 to 678 for one. Each repeats the lookup of nearly all status streams.
  Without that lookup they took 458 to 599 ms, so the single connection is not what limits 8 cores.
- **48 concurrent slices for `rate`** instead of 16 took 716 to 914 ms instead of 554 to 633. An owner builds 16 large responses at a time, so the others got small pages and twice the requests.
- **Reusing the RPC library's buffers for encoding** saved no allocation, because its pool is emptied between the bursts.
- **Decoding responses without a copy** needs a second generated decoder, and one retained page would hold a whole response. It was not kept.
- **Indexing only the unflushed points of the interval for all windows** refused an angle without a unit. The owner decides from all of its points whether it can be in radians. A test caught that.
- **No pauses under congestion** gave 435 to 585 ms for the repeated event, against 480 to 678. They protect the writes, so they stay.

## Not solved

[Benchmarks](../../docs/benchmarks.md#reads-of-the-fleet) has the figures.

- A cold event is limited by the processors. The nodes need 4 to 6 CPU seconds, and the proxy shares their 8 cores. They read 400 MB for 95 MB of leaves, because a slice has 34 s.
  In a profile of the owners, the requests to S3 took 20%, garbage collection 20%, and checking and parsing the blobs 21%. All groups then end at nearly the same time, and sending follows.
- With placement keys, one run of the event took 2,112 and 1,124 ms, against 1,837 and 815 before this pass. The hosts and the histories differed, and the two versions were not alternated.
- An event and a scan raised the write p99 from 6.0 to 10.2 ms. That was not measured with the former charge for Arrow, so its share is unknown.
- A Dask scan of one minute gets 14 million points from a CPU second, and sends 14,000 requests where about 3,000 would do. Each partition has 1,100 streams, whose pages are too small
  for a minute, and looks up the status streams of most devices. That is the probable cause, and it was not profiled on a quiet host.
- A day with `rate=10` has 40 slices, so it waits for S3 three times, for about 150 ms each. Long scans bypass the cache. It also needs 1.2 CPU seconds, on three processors.
- The latest points of 40,000 streams take 0.2 CPU seconds. No single cost dominates. 30 ms would need columns in the protocol, and a path on the owners without a reader for each stream.
- Without a placement key, windows ask every node whether a status stream exists. That adds 0.4 to 0.65 ms to the 1.8 to 1.9 of `WithFlaggedSamples`. Answering without it could include flagged samples silently.
- `relative_to=median` still makes three calls for each varying stream that covers less than half of the interval.
