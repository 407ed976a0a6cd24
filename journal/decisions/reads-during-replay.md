# Queries read pending slices, and the replay is paced

## Problem

A query waited until its whole range was read from the journal, uploaded and committed. In `big-journal` that took 10 s. Tuning could not fix
it: the disk needs 7 s to read and write 8 GB, and queries arrive for every range. But one stream has only 14 MB of that journal, and its last second 1 KB.

## Options for queries

Only the last one was built. The others were rejected by arithmetic.

| Option | Why not |
| --- | --- |
| Load the query's interval before answering | One stream can hold the whole journal. A window or a completeness report has no pages, and an excursion reads neighbors outside its interval. |
| Load all chunk summaries, and blocks on demand | The summaries of 8 GB take up to 800 MB. A chunk would need the same identity on a replica with a file and on one without. |
| The node shortens the interval as blocks arrive in journal order | `latest` would read the whole slice, because the block that it needs arrives last. |
| The replica orders the blocks by time, and shortens the interval to a size limit | Chosen. A request has no state, so any replica can answer or hedge it. |

Every kind of query goes through one cursor, which now visits one section after another. Within a section the slices are ordinary deltas, so the existing
merge handles overwrites, resends and deletions, and uses a chunk's summary only where nothing overlaps it. The replicas always send blocks with their
summaries. Summaries alone would save the transfer of a wide query, but not its disk reads.

### The index

Each block gets 24 bytes: the interval that it mutates, and a hash of its set of streams. Deletions extend the interval, so they need no
flag. A directory of streams would be more selective, but would take 160 MB on a replica under `fleet`, and has no bound for sparse streams.
With the hash, a stream lookup reads one block of each distinct set, and a query for an absent stream stops after one.

### Just after a backfill

Up to 4 GiB can be in the shared log only, and most of it is evicted from memory. The pass that computes a segment's coverage now also computes
these summaries, and the interval of each record. A short query then extracts its stream from a few records.

A query of the whole backfill needs every record, because a block holds frames and not streams. The first version (8b248d9) loaded 2 GB for each such
query. Now they share the rewrite, and have their own concurrency limit. `backfill-crash` had read stalls of 10.4 s before and 7.7 s after, on a host with a load
average above 100, so that comparison is weak. On an idle host it is 3.4 to 3.7 s, against a floor of 0.7 s for reading the records once.
The bottleneck is the disk, on which three replicas rewrite the same segments. Without those queries the read stall is 22 to 30 ms.

## Released or empty

The first plan restarted a query at any freed interval above its `flushed`. That never ends: a segment that does not cover the range is freed
without it. The replica now decides, because its state is at least as new as the one that justified the free. If the range has not flushed the
freed records in that state, they did not cover it. Otherwise the answer is "released".

The simulation delays a third of the reads of pending slices by up to 1.5 s. In 100 seeds, a replay overtook 170 of 918 such queries.
With freed segments read as empty, 26 of the 100 seeds return a wrong answer.

The simulation also found a defect of the first version, in 64 of 1,500 seeds of one scenario. A new node on a copy of the object store inherited
a range, and reported its root as lost. The wait for the replay had also been a wait for the confirmation of the store.

## The replay

The replay now reads one step while it flushes the previous one. The size of a step follows the commit delay of live writes, by additive
increase and multiplicative decrease. The runs below use `big-journal` with a smaller preload. Each figure is one run, so small differences mean nothing.

| Bottleneck | Replay | Released after, s | Write stall, ms | Acknowledgement p99, ms |
| --- | --- | --- | --- | --- |
| One disk, idle host, 3 GiB | As before | 3.3 | 119 | 86 |
| | Overlapped | 3.3 | 96 | 75 |
| | Overlapped, paced at 50 ms | 3.3 | 96 | 74 |
| | Overlapped, paced at 25 ms | 3.7 | 111, before the fault | 53 |
| One disk, shared host, 2.1 GiB | Overlapped | 3.3 | 122 | 99 |
| | Overlapped, paced at 35 ms (kept) | 3.1 | 122 | 93 |
| 12 nodes on 5 cores, data in memory, shared host, 2.1 GiB | Overlapped | 3.1, 5.7 | 479, 606 | 393, 526 |
| | Overlapped, paced at 35 ms (kept) | 3.9, 3.8 | 264, 302 | 203, 229 |
| One disk, and 12 nodes on 6 cores, 3 GiB | As before | 3.9 | 234 | 159 |
| | Overlapped, paced at 35 ms, with other changes | 5.9 | 272 | 212 |

Pacing halves the stall when only the processors are short. It gains little on a shared disk, and in the last pair it lost.

The overlap was expected to shorten the replay, and did not, because twelve survivors already saturate the disk. That disk writes 1.4 GB/s
or reads 2.5 GB/s, but does only 1.2 GB/s of each together. The floor for 8.3 GB is therefore 7 s, and not the 4 s that had been assumed.
The overlap can help only where latency limits a step, as with S3.

At the full 7.7 GiB, two runs on an idle host had read stalls of 24 and 42 ms, and write stalls of 142 and 135 ms. They were released
after 10.1 and 8.7 s.

Samples of a replica's kernel stacks show where a commit waits on that disk. It needs four requests in sequence: the data, an extent block,
the inode and a cache flush. Each queues behind the replay. Three remedies were built and removed:

| Commit | Change | Result |
| --- | --- | --- |
| e07a482 | Extend the log with zeros in advance | The extent block went, but ext4 still wrote the inode. Stalls of 106 and 112 ms against 140 ms, on a shared host. Its cost for ingest is unmeasured. |
| a7bf1aa | No read-ahead in segment files | The disk read the same 3.3 GB. Stalls of 141 and 190 ms against 112 ms. |
| d020a82 | One large read and one large write for all rewrites of a replica | `backfill-crash` stalled 203 ms against 254 ms, and without its wide queries 198 ms against 147 ms. |

## Left

- Rewrites are not paced. Just after a backfill, they delay live writes by up to 250 ms on a shared disk.
- A wide query of a fresh backfill could ask each replica for a third of the slice.
- The creation of a snapshot still waits for the replay.
