# Fleet-wide reads

## The problem

Release 0.4.0 read each stream by itself. Ten seconds of 40,000 streams took 20 s and 140,000 requests to S3 on 8 cores, for 79 MB of points.
A node spent about 0.4 ms of CPU time on each request, whatever its size. The cost therefore followed the number of streams, and not the bytes.

Unless a table says otherwise, the figures below are from 4 cores of a host with a load average of 40 to 110 on 32 cores. Counts of requests and bytes
are reliable there. CPU times were up to twice those of a quiet host, and wall times vary by a factor of two between runs.

## Result

`phasorbench run fleet-reads`, reduced to one flush of 5 minutes of 40,000 streams, one journal replica and no live load. Four nodes, the client and the
proxy shared the 4 cores. Each figure is one run. "Before" is `main` just before the shared traversal.

| Query | Before: cold; repeated | After: cold; repeated | Requests when cold, before; after | PyArrow |
| --- | --- | --- | --- | --- |
| 10 s of 40,000 streams | 78 s; 55 s | 4.5 s; 2.1 s | 203,040; 7,809 | 1.6 s |
| Sags in 8,000 voltages for 3 minutes | 36 s; 1.7 s | 0.92 s; 0.33 s | 76,034; 2,239 | 0.63 s |
| Latest of 40,000 streams | Timed out; 1.2 s | 0.23 s; 0.17 s | Unknown; 484 | 1.3 s |
| Completeness of 40,000 streams for 3 minutes | Timed out both times | 5.0 s; 2.9 s | Unknown; 13,864 | 20 s |

The requests include hedged ones and those of the garbage collector. The second run also wrote its history in the order of time instead of by stream, and had the new query layer.
With 20,000 streams on two nodes, the event took 1,114 requests and 283 MiB, and one node's trace had about 430 requests of the query itself.
Four nodes needed seven times as many, for [two reasons outside the query](#why-four-nodes-sent-so-many-requests).

The goals of 1 s and 2,000 requests for the cold event, 0.5 s for the repeated one, and 30 ms for warm latest points are not shown to be met. A repeated event
still costs about 80 µs for each stream, of which half decodes the two leaves at its bounds.

## The shared traversal

It loads what a query is predicted to need, one level of all trees at a time, and then runs the unchanged query on the loaded parts.
We also considered running all queries as goroutines and batching their reads whenever all of them wait. That needs no prediction, but holds
10,000 stacks and cannot run in the simulation, so we did not build it.

By itself, on the old layout, it reads the event of one node's 10,000 streams with about 1,000 requests instead of about 35,000. It pays with 1.2 GB, because it reads two flushes of
590 MB nearly whole: one has the leaves, and the next has the bottom nodes that were still open. That is what existing history gains for raw reads.

Three things went wrong:

- The first version put the catalogs into the cache and read them from there. A full cache refuses new items, so each stream then read its own catalog,
  and one run sent 31,904 requests. The traversal now holds them. The default cache also grew from 64 to 128 MiB, because one event needs 55 MB on such a node.
- The client divided a scan into groups of 2,048 adjacent names. Those have two streams of each range, so each group would read most blocks again.
  A scan now starts with one round for up to 49,152 streams, in the order of their ranges. Streams with more than about 2 KB of results still continue in the order of their names.
- Large rounds were hedged like single reads, which adds requests when the CPUs are the limit. They now use the delay of background reads.

## Layouts

`BenchmarkFleetLayouts` has 10,000 streams in 256 ranges, with two flushes of 5 minutes in a store in memory. The ranges are of three runs.
The first row also lacks the index. The bytes for each point include the short-lived objects.

| Layout | Event: requests | Event: MB | One stream for 10 minutes: requests | Flush, ns for each point | Bytes for each point |
| --- | --- | --- | --- | --- | --- |
| By stream, with whole-object reads | 849 to 1,019 | 1,228 to 1,238 | 6 to 7 | 4.0 to 7.5 | 1.851 |
| Slices of 69 s (192 MiB) | 279 to 281 | 178 | 15 | 5.4 to 5.8 | 1.862 |
| **Slices of 34 s (96 MiB)** | 276 to 281 | 108 | 24 | 4.8 to 5.3 | 1.873 |
| Slices of 17 s (48 MiB) | 280 | 110 | 41 | 5.5 to 6.2 | 1.893 |
| By stream, with a cache on disk | 89 to 379 | 133 to 566 | 2 to 6 | 6.1 to 8.6 | 1.851 |
| Slices of 34 s, with a cache on disk | 17 to 30 | 32 to 36 | 4 to 14 | 6.5 to 7.1 | 1.873 |

Slices cost a long raw read of one stream four times the requests, so we did not want them everywhere. A whole-object read costs a node at most the size of its flush.
With 64 nodes that is 37 MB, and slices would gain nothing. The limit is therefore on the bytes of a slice, and a small flush keeps the old layout.

The nodes got objects of their own, because a range's nodes would otherwise cost one request on each level. The alternative was to let ranges wait for
each other and share blocks, which would have tied the flush of one range to the slowest of its neighbors.

A backfill that sends one stream after another puts a part of each range into each flush. Its event took 4,600 to 8,400 requests and 1.1 to 1.7 GB, after a restart that reassigned the ranges.

### The cache on disk

The commit "Add a cache of flushed objects on local disk, for comparison" has it: a ring in one file, with its index and checksums in memory.
Its remaining requests are for objects that it skipped because the disk was busy. We removed it for these reasons:

- It helps only with data that the same process has flushed. A restart, a takeover or an older event gains nothing.
- It adds 1 to 2 ns to each flushed point, and every node would need a disk, which it would share with the journal.
- The cache in memory already serves a repeated event without a request.

## The index

The trees already have summaries of 2 minutes, 73 minutes and 6.5 days. What they lacked was the last value, and bounds at whole hours.

| Option | Verdict |
| --- | --- |
| Separate blobs for each range and day | Not built. A day of hours would take about 1 KB for each stream. But late writes must invalidate them, and garbage collection, verification, repair, snapshots and backups must each know them |
| Cut leaves and nodes at whole hours | Not built. It needs no format, but existing leaves would have to be rewritten |
| **Sections inside the entries** | Chosen. They are replaced with the entry, so they cannot be stale. A day of hours costs the whole node of 6.5 days, 18 KB for each stream |

The format does not fix the bounds of sections, so quarter hours or days need only another policy. We chose hours, because minutes would enlarge the node that
every flush rewrites about 2.5 times (calculated). Windows with other bounds still read one leaf for each.

`BenchmarkFleetIndex` has one range of 39 streams with 31 days of constant values, written without the index and then indexed. That took 32,072 requests.
Constant values make the old layout look better than it is, because its leaves are tiny.

| Query | Shared traversal alone | With the index |
| --- | --- | --- |
| Hourly windows of a day | 295 requests, 52 MB, 57 ms of CPU time | 3 requests, 0.7 MB, 7 ms |
| Completeness of a day | 162 requests, 6.9 MB, 10 ms | 3 requests, 0.7 MB, 4 ms |
| 8 streams for 30 days, without a sag | 1 request | 1 request |
| The same with 3 sags in each | 106 requests, 0.8 MB | 51 requests, 3.3 MB |
| Latest of 10,000 streams, from `BenchmarkFleetLayouts` | 340 to 521 requests, 647 MB, 303 to 430 ms | 1 request, 1.4 MB, 35 to 44 ms |

A day of 40,000 streams thus needs about 0.7 GB and 4 to 7 s of CPU time, apart from the transfer. That is calculated, because no disk here holds such a day.

## Searches

We expected searches to need the index. They needed fewer reads at their bounds instead:

| Step, for sags in 8,000 voltages through Python | Requests | Wall time |
| --- | --- | --- |
| Shared traversal and slices | 10,354 | 7.7 s |
| The first pass estimates its windows, and skips a subtree at a bound if no value in it matches | 3,944 to 4,149 | 6.5 to 6.7 s |
| The matching streams and their status streams are read in one batch each | 2,010 | 0.9 s |

A search relative to the median, or with more than 16 distinct thresholds, still reads both bounds of each stream.

## Why four nodes sent so many requests

We logged every read of each node, for an event in 2 minutes of 40,000 streams. The four nodes shared 4 cores, on a host with a load average of 75 to 230.
The proxy counted 16,078 requests. The first attempt of the query was about 500 to 600 on each node, and hedging added under 5%.

- **Relocation sent most of the rest.** The history had been written during handoffs, and left objects in which whole ranges were unreachable. After the restart, the new
  collector compacted those at once. A relocation read each stream by itself, and a sliced object has each stream in several places: 15 MB took 3,208 requests.
  The streams of a batch now share those reads. In `TestFleetReadCosts`, one sliced object of 64 streams takes 137 requests instead of 1,982, and one in the old layout 74 instead of 272.
- **A saturated node was sealed** ([S18](../../docs/known-issues.md#stalls-and-resources)), in both runs. The query then starts again for its streams on the other nodes,
  and again after each handoff back, each time with cold caches.

After the change, one run had 10,625 requests. Nearly all were from the query and its repetitions after the seal, so the goal of 2,000 is still not shown to be met.

## Upgrade and rollback

One real cluster with 128 streams and 12 hours at 10 Hz went from 0.4.0 to this version, back, and forward again, with overwrites, deletions and NaN in each step.
Release 0.4.0 read, verified, backed up and flushed over a sliced flush of 200 MB with trailers. Raw reads, windows, latest points, excursions and completeness equaled a model throughout,
and so did snapshots, an undo after the indexing, and an opened backup. Indexing wrote 1.3 MB for 261 MiB of trees, and left `changes` as it was.
A whole snapshot retains the nodes that indexing replaces, so its size can grow by about that much.

## Not solved

- Windows of a long flagged period still read every sample. Only equal timestamps in a stream and its status stream prove that all are excluded, and no summary
  can show that. An additive digest of the times could, at 8 bytes for each entry and a pass over the times of each chunk.
- All versions of one time still share a leaf. A limit would have to drop an acknowledged run, or to read before it acknowledges.
