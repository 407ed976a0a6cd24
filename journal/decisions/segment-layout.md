# A shared log, rewritten into range-sorted segment files

## Problem

A replica has two jobs that want opposite layouts. It commits a small record of each of 64 journals about a thousand times
a second, which wants one file. And it frees and serves each journal by segment and by range, which wants many files, sorted.

## Options

The losing layouts are in the commit "Compare segment and log layouts". The host was heavily loaded (load average 300), so
only the ratios mean much. Each figure is the range of three runs.

Making 700 bytes of each of 64 journals durable, in preallocated files:

| Layout | One group commit |
| --- | --- |
| One shared log | 0.35 to 0.48 ms |
| An extent for each journal in one file, one `fdatasync` | 2.3 to 3.3 ms |
| A file for each journal, synced in turn | 24 to 51 ms |

Extents would have avoided the second write, but each commit dirties 64 scattered pages.

Delivering a segment of 3 s of one node (624 streams) to its readers as compressed runs, in ns for each point:

| Layout | Single frames | Blocks of 12 frames | Bytes for each point |
| --- | --- | --- | --- |
| Arrival order, filtered once for each of 12 survivors | 149 to 388 | 49 to 141 | 4.41, 2.05 |
| Arrival order, filtered once for each of 256 ranges | 1,296 to 4,141 | 377 to 1,012 | the same |
| Sorted by range: the read | 2.8 to 6.7 | 2.7 to 7.3 | 1.89 |
| Sorted by range: the rewrite, before any failure, on each replica | 42 to 93 | 22 to 41 | |

## Decision

Shared log, then sorted files. A slice read is 20 to 50 times cheaper, and can serve one range at a time, which gives
replay its priorities for free. A block holds the same compressed chunks as a node's buffer, so a
survivor moves large ones into the tree without decoding them.

Flushes, handoffs and seals all end a segment. So the sorted file needs no sequence numbers inside it. Only the replay of a segment
that is [too large for a file](decoded-size.md) commits positions inside a segment.

The log is never read while the process runs. The records stay in memory until their rewrite, so there is no index of
offsets. The price is memory: 1.1 to 1.3 GiB for each replica under `peer`.

## The cost, and what was done about it

The rewrite is paid always and the read almost never. It was 58% of a replica's CPU time under `fleet`, and 29% of the
whole machine under `peer`.

- The first version applied the records to one write buffer for each stream, as a node did. Growing 625 short-lived buffers
  was most of its cost. It now gathers one stream at a time into reused memory. This change was not timed alone.
- All nodes start together, so all closed their segments in the same 100 ms. The first segment now has a random age.
- A segment that is released before its rewrite is never written twice. With a delay of 5 s, `peer` flushed just too late to
  profit. Segments of 8 MiB or more now wait 20 s. Together with [packed blocks](point-block-encoding.md), the replicas' CPU
  time went from 195 to between 59 and 140 ns for each point on 8-core virtual machines, and is about 21 ns on the 32-core host.
- A first version of the gathering compressed a stream's whole run as one block. The 7,680 Hz streams exceed the codec's limit
  in one segment, and `fleet` hung. The simulation had passed, because its runs are short.

- The 20 s delay doubled the read stall of `fleet-crash`, from 480 to 610 ms to 1,174 to 1,369 ms: the victim's backfill was
  still unsorted 15 s later. The long delay now holds only while the journal keeps producing large segments.

## Left

A node that dies in the middle of a backfill still leaves segments that the replay must wait for. [Most queries do not](reads-during-replay.md).
[Decoded sizes](decoded-size.md) bound the memory of those rewrites.
