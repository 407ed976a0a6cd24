# The store keeps conflicting values

## Problem

A stream had one value for each time, and the last write won. A collector therefore had to guess, from a racy read, whether a frame would replace another. Six known losses and seven
wrong answers came from that guess. The alternative needs the store to keep every value that a collector writes. This entry covers the store; docs/internals/runs.md describes the result.

The options below that have no numbers were rejected by reasoning, and not built.

## One rule, without a flag

The state of a time is a set of (run, value). A buffered chunk can hold an ordinary write and later run writes of one time, so it seemed to need a flag for "replaces the older set".
It does not: a set contains the run 0 exactly if an ordinary write has occurred, and everything else in it followed that write. So `Merge(older, newer)` is `newer` if that has
the run 0, and otherwise the union. That is associative and idempotent, which flush boundaries and repeated replays need. An undo became the same call, with the deleted points as `older`.

| Representation in memory | Outcome |
| --- | --- |
| A tree for each run | Rejected. A pair of collectors doubles the storage, and every summary would need a merge |
| Spans with a constant set of runs | Rejected. Compact, but clipping, deleting and merging each need their own splitting of spans |
| A flat list sorted by (time, run), whose run column is absent for ordinary points | Chosen. 32 bytes for a version, but slicing and binary search work as before, and the existing merge of deep overlaps moved over almost unchanged |

## Buffers

A pair of collectors alternates its mutations, often frame by frame.

| Option | Outcome |
| --- | --- |
| Compress the tail when the run changes | Rejected. A chunk, which counts as 640 bytes, for each frame |
| A tail and chunks for each run | Rejected. Twice the memory for a pair, and still a chunk for each frame of a stopped clock |
| A tail for each run, compressed together | Chosen. 2.8 buffered bytes for each point of a pair, against 7.7 for two ordinary writers 1 s apart |

The buffer charges 16 bytes for each point of a chunk that overlaps the previous one, to cover a deep merge. A pair overlaps all the time, but only two deep. A chunk with runs is
therefore charged only if it overlaps the one before the previous.

The first version passed a single run through the general encoder: 24 ns for each point against 10 without runs. Wrapping the ordinary block instead did not help by itself (24 against 11),
which was a wrong guess. The profile showed that the tail was allocated again for each chunk. With both changes it took 18 ns against 17, on a more loaded machine.

A pair still decodes and encodes everything at the flush, because the second collector's last frames fall into the previous chunk: 53 to 89 ns for each point, against 30 for two ordinary writers.
Cutting chunks at aligned times would avoid that. Stored bytes rise by 1.6% for one run and 2.6% for two, of which most are the 16 bytes of each run ID in each leaf.

## Reporting conflicts

A count in each summary lets the cursor note conflicts in what it yields, so a reply says so without a second traversal. A separate check would decode the unflushed points of a pair twice.
The count is a prefix that no earlier summary can start with, so other summaries keep their bytes.

The new requests are fields of the kinds `Raw` and `Describe`. A node of 0.4.0 would refuse a new kind during a rolling upgrade. It ignores a field, and "no conflicts" is then the right answer.

## Preferring a run

| Option | Outcome |
| --- | --- |
| Write the run's values as an ordinary write | Rejected. It replaces the other versions |
| A mutation that reorders the runs in an interval | Rejected. Atomic, but a third kind of item in deltas, slices, undo records and subscriptions |
| Copy the run to a new one that ranks first | Chosen. Each preference adds a run to the listing |

The client first made that copy, which needed no server code. A review raced it with 40 deletions and corrections, and a deleted point returned in the first round.
A second read after the write could only have reported that. The owners now make the copy in the steps of an undo, which already order derived points
before every unflushed mutation. That costs a flush and a catch-up of the range's subscribers for each preference, and about 200 lines.

## Subscriptions

Forwarding every run write would give a subscriber the value that arrived last. Reading each point back costs a snapshot and a read barrier for each commit. Reading only the points at or before
the stream's last time does that for every frame of the second collector. A session therefore keeps about a second of (run, times) for each stream, in an immutable list that
the streams of a device share. In a test with two collectors 30 frames apart, 1,000 frames need one read, and each point is delivered once.

A review then measured a subscriber of 5,000 streams at 30 Hz, with two writers of single frames and two nodes, for 10 s. The session had read after each page of 256 log entries,
which is about once for each point. With one writer 6 s behind, the subscriber received none of the last 8 s, also of the leading writer. A longer list would only move that limit,
and costs each session 8 bytes for each point. The session now pauses between rounds of reads, and holds its progress back. Each number is from one run on an overloaded machine.

| Writers | Latency before, p50 and p99 | Latency after | Cores of both nodes, after |
| --- | --- | --- | --- |
| Two without runs | 12 ms, 51 ms | Not measured | 0.62 (before) |
| Two runs in step | 18 ms, 169 ms | 10 ms, 35 ms | 0.76 |
| Two runs, 6 s apart | No delivery | 190 ms, 1.2 s | 1.28 |
| Two runs after a point in the future | Not measured | 1.2 s, 2.3 s | 1.06 |

## Limits that remain

- All versions of one time share a leaf. The server cannot refuse a version without reading, and must not drop one, so only the producers bound their number. A test stores 24,576.
  On a real node, 1 million versions took 2.8 s to flush and raised its peak memory to 0.7 GB, and 3 million took 34 s and 1.6 GB. Both read back.
  A profile found no quadratic step: the tree alone flushed 0.25, 1 and 3 million in 0.7, 3.0 and 11.8 s on busy cores. A bound needs a format in which a time can span leaves.
- A session forwards nothing during a round of reads, so a backlog during an outage of the object store can stop it.

## Tests

The tree's property tests have six more seeds with runs, which also cover copies, changes and undos. The simulation has an operation with three runs, a subscriber and an undo. These mutants each fail:

| Mutant | Caught by |
| --- | --- |
| A session forwards losing points | `TestSubscriberHasThePreferredValues` |
| A session trusts its list for times that it has forgotten | The same |
| A session never reads | `TestSeeds` of the simulation |
| An undo skips times that have a point | `TestUndoGivesTheContentWithoutTheUndoneDeletions` |
| A query ignores the runs of a leaf that another write overlaps | `TestQueriesMatchAMapUnderRandomOperations` |

`TestRunsMatchAModel` compares real processes with a model, through concurrent runs, writes, deletions, undos, preferences, snapshots, a resuming subscriber, and kills of
an owner and its successor. It found no difference in the review. A client of 0.4.0 read and subscribed to the preferred values, and nodes of 0.4.0 answered the queries of runs correctly.

A second review preferred 400,000 points of 20,000 streams, and 18 million points of 6 streams, on real processes. It killed or paused an owner meanwhile, or killed all nodes, and every point then had the expected run.
A live subscriber of three lagging runs matched the queries after 12 preferences and a kill. Two results contradicted the manual, which now states them: a preference had not failed after 150 s
of refused flushes, and a snapshot during a preference had a part of it.

## Lines

The store only gains code here: about 1,450 lines without tests, of which 1,230 are in new files. The estimate was 1,000. Subscriptions take 270 of them, and the Go client 150.
The deletions that this permits are in the collector.
