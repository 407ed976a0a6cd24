# A flush overlaps its batches, and reads ahead for all of their streams

## Problem

A range was flushed in batches of 64 streams, one after another, and each waited for one or two reads. A key of 3,700 streams thus needed 30 s on a store with 225 ms of latency,
while its node's buffers filled in 10 s. Each step of a replay paid the same. An independent model tester stalled release 0.5.0 for 308 s by killing the owner of 40,000 streams.

## Design

A batch has three stages: it reads ahead, updates its trees, and writes their blobs together. The batches of all ranges overlap, as far as their memory allows.
The first stage holds only the bytes of blobs, at about 10 KiB for each stream, so several thousand streams wait for the store at once. The second holds decoded points, and keeps its limit of 64 streams.

| Option | Result |
| --- | --- |
| 16 concurrent batches, and nothing else | A trial patch. `slow-store` stalled for 11 to 24 s in 5 of 11 runs: some flushes read one leaf for each stream, 64 at a time |
| The same with 1,024 streams in the second stage | A trial patch, without a stall in 9 runs. Not kept: each of those streams can hold 512 KiB of drafts, and sends its own requests |
| Keep the edges in memory, so that a steady flush reads nothing | Not built. A replay has no such memory, and late points, deletions and splits would still need the reads |
| Read the edges of a whole range first | Not built. After five hours, those of 40,000 streams have about 360 MB, by calculation |
| Write the batches in order | Not built. A query reads the slice of each batch with its own request anyway, and one slow read would hold the drafts of all later batches |
| Predict each level for all streams of a batch | Kept. It covers appends, splits of the edge, late points of any age and the bounds of deletions |

The former prediction knew only the last bottom node. A late frame just after a split of that node missed it in every stream of the device, which is the likely cause of those single reads.
The node of height 2 is now read only if the deltas change it, the bottom node will split, or it lies in the same object.

`TestRoundTripsOfAFlushDoNotGrowWithItsStreams` flushes 1,024 streams with trees of small nodes, on a virtual clock. These are its round trips:

| Change in each stream | One range: before | After | 256 ranges: before | After |
| --- | --- | --- | --- | --- |
| One new frame | 18 | 3 | 77 | 1 |
| The edge splits | 18 | 3 | 78 | 1 |
| An old frame, or a short deletion | 92 | 5 | 129 | 5 |

Small ranges gain from sharing the reads of their catalogs and edges, which only replays did before. The 256 ranges need one request for an append, instead of at least two each.

## The other changes

| Change | Reason | Its own gain |
| --- | --- | --- |
| A task gives up its slot before a read ahead | `WaitForIO` keeps it for 1 ms, and 512 reads on two slots took 13 round trips of 20 ms | 15 to 5 round trips, in the last row above |
| Tails grow by 1.5 to 2.5 times, instead of 2 to 8 | 2 s after each freeze, the new tails of `slow-store` jumped from 32 to 140 MiB within a second | In `large-key`, they take about 40 MiB a second, over 5 s |
| A range is freed at its commit, and a flush starts earlier after a slow one | The buffers stayed full after most ranges had finished | Not timed. Each has a test |
| The streams of a range's first block do not end its replay step | 40,000 streams filled a step with one block of 3 s | Three blocks at 30 Hz, with the smallest steps |
| A range [spills](../bugs/storage/blocked-flush-never-spills.md) during its replay | Its writes waited for the replay | Not timed |

## Result

Three alternating runs of each version, of 60 s, on 8 dedicated cores each. Stalls are in milliseconds. The runs of 0.5.0 were stopped before their read-back, so its figures are lower bounds.

| Workload | 0.5.0 | Now |
| --- | --- | --- |
| `large-key` | 26,005; 22,214; 25,124 | 49; 39; 26, all read back. Final flush: 1.1 to 1.7 s |
| `large-key-crash` | No acknowledgement in the last 30 s or more of each | 398; 391; 429, all read back |
| `slow-store` | 50; over 5,000; 149 | 53; 53; 40, not read back |
| `slow-store-replay` | 59; 51; 79, with the load still waiting for the recovery after 60 s | 56; 87; 63, recovered within 15 s of the kill, not read back |

On those fast cores, the last two were too short for 0.5.0 to fill its buffers reliably. On five shared cores, the commit before this work stalled `slow-store` for over 22 s, and its final flush took 47 s.
The same flush now takes 2.6 s there.
On those five cores, `slow-store` stalled for 68 ms and `slow-store-replay` for 92 ms. Both were read back, and the latter's 131 MiB were released after 18 s. With one replica down and another pausing for 60 ms in every 80,
`slow-store` stalled for 80 ms, without a read-back. That run was read back when it shared the cores with two other clusters. Its flushes then took 7 s, and writes stalled for 1,046 ms.

## Cost

`BenchmarkFleetLayouts`, with 3 ranges and the admission control of 4 processors, reads 10 s of 10,000 streams. Each cell is one run, with requests and MB for two events.

| Layout | Before | After |
| --- | --- | --- |
| Sliced | 388 and 162.6; 295 and 150.1 | 389 and 162.5; 295 and 150.1 |
| Not sliced | 2,996 and 1,380; 2,503 and 1,341 | 1,823 and 1,288; 1,818 and 1,299 |

Concurrent batches do not scatter leaves, because each writes its own together. Stored bytes are equal. The flushes took 6.8 and 7.1 ns of CPU time for each point, against 7.0 and 6.4.
The prediction decodes each tail and parses each bottom node a second time, which is about a sixth of the CPU time of `BenchmarkLargeRange`, whose flushes have 6 s of points.
A flush can hold 64 MiB more, for what it has read ahead. Its responses in flight fell from at most 256 MiB to 64.

Three alternating runs of 15 s on 32 cores, all read back, show no cost beyond their spread, except for CPU time in `fleet-crash`. The later build also has all other changes since 0.5.0.

| | 0.5.0 | Now |
| --- | --- | --- |
| `fleet-crash`: stall; final flush, in ms | 44 to 63; 413 to 461 | 42 to 47; 443 to 482 |
| M points for each CPU second | 0.46 to 0.50 | 0.45 to 0.46 |
| `peer`: M points/s; final flush in ms | 85 to 92; 491 to 884 | 84 to 90; 470 to 930 |
| Stall in ms | 31 to 51 | 34 to 102 |

## What failed

- **Processors remain the limit.** A flush costs about 40 µs for each stream. With all servers and the generator on five shared cores, the replay of `large-key-crash` ran at 1.4 times the live rate.
  It had not caught up when its spills ended, and writes stalled for 14 s. After [a further fix](../bugs/storage/spilled-ranges-replay-too-slowly.md), one run stalled for 3.3 s. The buffers of 512 MiB are also below the advised size for 40,000 streams.
- Spills during a replay first had no lower interval. With buffers of 4 KiB, the simulation then closed segments faster than steps of one block replayed them, and queries restarted for 30 s. They are now a second apart.
- 256 concurrent ranges in every flush exceeded the memory that `TestBufferSizeCoversTheMemoryOfItsFlush` allows, because ranges that only compute advance in lockstep. New ranges read nothing, and keep the limit of 32.
- The expected failure for unreadable objects still failed after its fix. Its real cause was a deletion whose check needs those objects.
