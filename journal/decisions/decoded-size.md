# Rewrites and replays are bounded by decoded size

## Problem

Every limit of the journal counted wire bytes, and those do not bound the work. A backfill of 20 days of one constant stream has
207 million points in 198 MiB. After its owner crashed, each replica tried to rewrite several segments at once, exceeded its documented
7.5 GiB, was killed, and tried again. The acknowledged points stayed unreadable, and writes to other streams timed out.

| Input | Wire size | What it becomes |
| --- | --- | --- |
| One constant stream | 1 byte for each point | 110 bytes of memory for each point in a rewrite |
| 256 constant streams in one block | 1 byte for 114 points | 3.8 billion points in a segment |
| 512 constant streams with irregular times | 5 KiB for a block | 1.3 MiB in a file, which repeats the times for each stream |
| A deletion in a layout of 16,384 columns | 26 bytes | 272 KiB in a file |
| A stream deletion, then one point | 40 bytes | The tags of the whole layout, journaled again |

## Decision

`record.DecodedSize` counts points, which cost time, and estimates the memory besides the encoded bytes. It needs only a block's header.
The [limits](../../docs/internals/protocol.md#decoded-size) apply to requests, records, the window, segments, rewrites and replay steps. Sensor data of
many streams reaches the wire limits first, so its segments are as before.

Writers of the first release have no such limits, and a small segment can still have a huge file. So a replica gives up a rewrite that
exceeds its limits or the free disk space. That segment keeps its records, which are its smaller form, and a reader gets blocks of a few
records of its own range. A replay can then commit a position inside the segment. A replica with the file answers that position with the whole
block, which is right because replay is idempotent. No stored format changed.

Two options were rejected without being built:

- **Streaming any segment to a file** bounds the memory, but not the disk. The deletions above would need 330 GiB, and a block's size has 32 bits.
- **Splitting a segment into several files** makes replicas disagree about its span, and the later records lose their layouts.

## What each change gains

The host was shared with other tests, so times are rough. Each figure is one run, unless it is a range.

Reading one constant stream from a segment of 32 MiB, in a test process:

| Change, by itself | Peak RSS | Time |
| --- | --- | --- |
| None | 3,479 MiB | 6.4 s |
| The arena starts a new array, instead of copying one that earlier blocks keep alive | 1,928 MiB | 5.3 s |
| A stream is decoded in runs of 131,072 points | 1,469 MiB | 2.9 s |
| The writer closes the segment by decoded size, at 8 MiB | 968 MiB | 2.2 s for that quarter |
| The rewrite gives up, and blocks are extracted | 777 MiB | 3.0 s |
| Together: the arena and the runs | 335 MiB | 1.0 s |
| Together: all, for a segment of the first release | 164 MiB | 1.4 s |
| Together: all, for a new segment | 96 MiB | 0.2 s for that quarter |

The other changes, from their tests:

| Change | Before | After |
| --- | --- | --- |
| One limit on the rewrites of all journals and readers | 20 at once for 20 readers | 6 |
| Blocks and files travel in parts | One message for a block or a file | Messages below 3 MiB |
| The apply queue counts decoded size, with a buffer limit of 16 MiB | 54 MiB live for deletions, 387 for irregular times, 1,153 for tags | Below 32 MiB |
| A request is admitted in portions | A whole request | 16 full blocks |
| A replay step counts decoded size | 177 MiB live for a constant stream, 253 for many streams, 720 for tags | Below 112 MiB |
| A step reserves a large block at its first part | 219 MiB live for blocks of 30 MiB | Below 112 MiB |

With all changes, the backfill of 20 days and the crash of its owner, on three nodes:

| | Before | After |
| --- | --- | --- |
| Peak RSS of a replica | Killed at 7.5 GiB, 9 times in 30 s | 610 to 673 MiB |
| Peak RSS of a node | 2,921 MiB | 183 to 226 MiB |
| From the crash until all points are readable | Not within 30 s | 2.1 s |

A backfill of 10 days that the first release had journaled was readable 3.6 s after a restart with these changes, with 341 MiB for a replica.
Nodes of the first release replayed it from new replicas in 6.0 s.

One guess was wrong: a constant backfill of 768 streams was no problem for the first release, whose replicas needed 127 MiB. If it wrote those
segments, they are now oversized. They were readable 7.4 s after a restart of all servers, with 286 MiB for a replica.

## The cost for ordinary data

`go test -bench . ./internal/journal/segment ./internal/server/node`, in ns for each point, as the range of four alternating runs:

| Benchmark | Before | After |
| --- | --- | --- |
| Rewrite of single frames | 33 to 47 | 38 to 42 |
| Rewrite of 625 streams in blocks of 12 frames | 42 to 54 | 37 to 53 |
| Rewrite of one stream in blocks of 120 frames | 206 to 252 | 66 to 101 |
| Rewrite of one stream in blocks of 200,000 frames | 127 to 201 | 45 to 69 |
| Read of a replay step: live data | 4.3 to 11.4 | 3.7 to 8.2 |
| Read of a replay step: one backfill | 24 to 36 | 17 to 22 |
| Read of a replay step: eight backfills | 5.3 to 10.0 | 4.1 to 9.4 |

Six alternating runs of `peer`, of 6 s each, gave 3.3 to 4.7 million points for each CPU second before, and 3.3 to 4.5 after. The medians were
4.1 and 3.9. The load average reached 400, so these runs cannot resolve a difference of that size.

A first version, in commit b2defbd, let a step receive only one large block at a time. Eight backfills then took 14 to 24 ns against 6.5
to 10.8. Each part now names the size of its block, so the reads stay concurrent and the step refuses a block before it has arrived.

## Left

- A step cannot end inside one record of one range, or inside a block of a file, because `flushed` cannot name such a position. New
  records and files are limited, but those of the first release are not. Its worst record, 10,000 deletions of 16,384 streams that all lie in one
  range, would need a block of 2.6 GiB. The Go client cannot send that, because it deletes in one stream at a time.
- A layout counts 256 bytes for each column. A node that writes more than about 250,000 streams in each frame therefore journals its layouts again in each frame.
