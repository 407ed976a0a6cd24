# Statistics that outlive the points

## Problem

Two raw years take 520 TB for 40,000 streams, and 10 PB for 800,000. The only retention was one age for all streams, and it left nothing.
A utility needs different ages by prefix, and `windows` of old periods that are the same as before: also for angles, and without flagged samples, whose status stream can be on another node.

## Where the statistics are

| Design | Bytes for a window of 1 s | Why not |
| --- | --- | --- |
| A. Drop the leaves, and keep the summaries of their entries | About 5 (calculated: one entry of about 45 bytes for 8.5 s) | Leaves end after 1,024 points and not at whole seconds, so no width below an hour is exact |
| B. Cut one entry for each window, in the same tree | 30 to 45 (calculated from the encoding of a summary) | Every user of the cursor would have to skip such entries: raw reads, nearest points, searches, conflicts, undo, subscriptions and the merge of late writes |
| C. Derived streams at 1 Hz, one for each column | As D | Six to sixteen times the streams, with their names, catalogs and flushes. The write and the deletion are two commits. A wide window cannot weight means by counts without reading all rows |
| **D. A second tree for each stream, whose leaves are columns of rollups** | **12.7, and 29.3 for an angle (measured)** | |

Only D was built. Its nodes and summaries are the ordinary ones, so the code that walks trees needed one loop over two trees, and `treeUpdate` needed another way to merge leaves.
The tree of points sees an expiry as the deletion that it always was. A variant gave the second tree a derived stream ID, which needs no change in the walks. But a writer can choose IDs, and every list would have had to hide them.

A rollup stores its first and last time, and not its window. A query is exact if no bound divides one, so a rule can change its width, and late points become further rollups beside the stored ones.

## Flagged samples

| Design | Outcome |
| --- | --- |
| Decide at the time of the query, from the status stream alone | A window in which only some samples are flagged has no answer |
| Cut a rollup at each change of the status word | Exact for any mask, but a toggling bit makes rollups larger than the points |
| **Read the flags at the expiry, and store a second set of totals where a window has any** | Exact for the default mask. Others are refused where they could exclude a sample |

Status streams keep their words for the age of the statistics. They take 10.8 bytes a second, which is less than the rollups of a measurement, and it leaves the counts, the warnings and the search for flagged windows unchanged.
It also removes a race: otherwise a status stream could expire on its node before its streams do on theirs.

## Measurements

`go test ./internal/storage/tree -run xxx -bench Rollups -benchtime 1x -cpu 1` expires 3 hours of 40 synthetic float32 channels with C37.118 times. The sizes include all nodes.

| Channels | Points, bytes a second | Width | Bytes a window | Ratio |
| --- | --- | --- | --- | --- |
| A device: 8 angles and 12 others | 227 | 1 s | 20.2 | 11 |
| The same | 227 | 1 min | 29.1 | 470 |
| Voltages | 184 | 1 s | 12.7 | 15 |
| Angles | 213 | 1 s | 29.3 | 7 |

With 90 raw days and 10 years of 1 s, 40,000 such streams need 71 TB and 250 TB, instead of 2,860 TB (calculated). Statistics of 1 min need 6 TB.

The plan took 53 ns for each point on a host with a load average of 70, of which a profile shows 32 ns of CPU time: 9 for decoding, 8 for sines and cosines, and 4 each for summaries and encoding.
The commit, which is all that excludes a flush, took 0.4 ns. A node with 12,500 streams therefore spends 5 to 8% of a core (calculated). It read 4.2 blobs or groups of blobs for each stream and hour,
which would be 930 requests a second for 800,000 streams. Sliced flushes and remote status streams add requests, and were not measured.

One run on three nodes and three shared cores, with a directory as the object store, expired 86 million points of 100 streams in 2.9 s. The store shrank from 163 MB to 14.7 MB within 15 s more.
The dry run had predicted the deletion of 158 MB and 16 MB of statistics. Small live writes had a p99 of 13 ms and a maximum of 28 ms before, and 18 ms and 60 ms during that backlog, on the same loaded host.

Two choices keep the collector from copying data. A step covers an hour of all streams, and not a day of one, so that an old object is sparse for less than a flush interval.
Rollups have their own objects, because the left edge of the points, which the next step replaces, would otherwise stay as garbage for years.

## Expiry of a fleet

Four nodes, three replicas, three coordinators and SeaweedFS shared four cores of a host with a load average of 50 to 90. There were 256 ranges, and each stream had 2 s at 120 Hz.
A device had 20 streams, and one in 100 had flags. The rule kept windows of 1 s. Each row is one run, and the requests are those to the object store.

| Streams | Dry run | Expiry | CPU time of the nodes | Requests | Memory of a node |
| --- | --- | --- | --- | --- | --- |
| 8,000 | 0.4 s, from the cache | 2.3 s | 2.6 s | About 100 | 143 MiB |
| 80,000 | 97 s, with 192,291 requests | 13 s | 21 s | 2,678 | 331 MiB |
| 80,000, with shared requests in the dry run | 1.0 s, with 370 requests | 16 s | 16 s | 3,905 | 276 MiB |
| 800,000, likewise | 24 s, with 10,395 requests | **Stopped after 9 minutes, with 15% left** | Not separated | Over 220,000 | 1.2 GiB |

The windows of 800 streams were right afterwards in the last three runs, and those of all streams in the first.
The 80,000 streams are 20,000 for each node, against 12,500 when 64 nodes have 800,000. An hour of each stream would add the 32 ns of each point.

In the last run, the starved nodes were sealed 22 times, as in S18, and a moved range waits for the next pass of its new owner, up to a flush interval later.
Its requests grew from one for 20 streams to over one for each. We suspect that the nodes of a step leave the cache between its plan and its commit, but did not confirm that.

The shared traversal does not cover rollups. Windows of all 8,000 streams took about 2,800 requests and 14 s before the expiry, and 15,600 and 98 s after it. [Both are fixed now](../bugs/storage/expiry-reads-each-stream.md).

## Wrong guesses

- The first block stored the times of its rollups as an ordinary column. A repair searches bytes for anything that decodes as a leaf, and would have saved that column as points. All columns now have times from -2^63.
- A filtered window across the end of the rollups reads the points after them. That read started before the recorded end of the expiry, and so reported missing data although the rollups had it.
- An undo record had one list of erased intervals, which left out the span of its rollups so that those stayed restorable. The model test, in 2 of 400 seeds, then saw an undo bring back a late point that had expired. Points have their own bound now.
- A query without a start is limited to the remaining points, so none of its reads touched the expired times, and a scan or a completeness report had no warning.

## Costs elsewhere

`max_windows` needs one more round trip to the owners, for the kept width. So does a filtered stream with a flagged window, and a query without a start that is limited to the data.
