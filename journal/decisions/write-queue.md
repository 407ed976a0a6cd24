# The client's write queue is a state machine

## Problem

The queue was spread over `client.Writer`, with its goroutines and its clock, so the simulation could only run a copy. It also had two costs:

- One mutex guarded all connections, and was held while points and messages were encoded. A large call delayed every acknowledgement.
- Each route change scanned the whole queue. If one column had moved, it decoded and encoded that block again, and requeued all
  mutations of that node. After a restart of all nodes, ranges move in many small steps, and each step paid for the whole queue.

## Design

`internal/clientcore/writequeue` takes events and the time, and returns actions. Its methods only move pointers.

- A caller encodes its blocks before it takes the mutex, for an immutable snapshot of the routes. If that snapshot is outdated
  at the submission, the write is divided as in a route change.
- A route change divides a mutation into parts that share its block. The columns of a part are extracted only when it is sent,
  outside the mutex. The block counts against the buffer limit until its last part is released.
- Each node's queue has an index from range to parts. Only a route change adds to it, and only the parts that arrived since the last one.
  The columns that stay keep their position, and the session ends only if a part that it has sent is affected.

These options were rejected by reasoning, and not built:

| Option | Reason |
| --- | --- |
| A queue for each range | A frame's mutation spans dozens of ranges, so the normal path would merge queues for each request. |
| An index that every write maintains | It costs one map operation for each point of a frame. |
| A snapshot without the suspended ranges | One refused column would retain every later block of its node, and fill the buffer. |
| One allocation for all parts of a write | One stalled part would retain the others, outside the buffer limit. |

## Measurements

The first release and this design ran alternately, three times each, on a 32-core host that other work loaded heavily.
Latencies and rates varied by a factor of two or more between runs of the same code. The servers were those of the first release.

The time to move 1,024 ranges from one node to another in equal steps, with 40 calls of 4,096 streams by 16 points queued:

| Steps | Frames, before | Frames, after | Runs, before | Runs, after |
| --- | --- | --- | --- | --- |
| 16 | 0.55 to 0.61 s | 3 to 4 ms | 0.68 to 1.1 s | 169 to 312 ms |
| 64 | 2.2 to 2.5 s | 10 to 12 ms | 3.0 to 3.3 s | 235 to 249 ms |
| 256 | 9.1 to 9.6 s | 35 to 44 ms | 11.6 to 12.8 s | 164 to 284 ms |

The time for frames still grows with the steps, because each step creates a new part of every call. It excludes the extraction of columns,
which now happens when a part is sent. `BenchmarkMoveRangesOneByOne` takes 0.9 to 1.0 µs for each part, from 6,400 to 102,400 parts.

| Measurement | Before | After |
| --- | --- | --- |
| `fleet --scale 0.25`, 6 s: the generator's CPU seconds | 4.69, 4.61, 4.48 | 4.20, 4.68, 4.74 |
| `peer`, 4 s: the generator's CPU time for each point, ns | 68, 65, 71 | 64, 75, 75 |
| A client alone, 5,000 x 1 points in each call, to 8 nodes, ns | 187, 200, 183 | 193, 178, 166 |
| The same with 625 x 12 points, ns | 128, 135, 129 | 133, 118, 115 |
| Allocations in one of those two calls | 70 and 86 | 51 and 67 |
| `fleet-crash --scale 0.25`: the longest write stall, ms | 119, 43, 97 | 71, 49, 73 |
| All of 16 nodes killed, 8 writers: the longest write stall, s | 3.4, 2.9, 1.9 | 2.9, 2.4, 2.2 |

Only the allocations differ by more than the noise. The guess that the restart would use much less client CPU was wrong at 16 nodes:
it took 4.4 to 5.2 s before, and 4.3 to 4.5 s after. A restart of 64 nodes was not measured.

Later changes are in [forwarding.md](forwarding.md) and [write-sessions.md](write-sessions.md).
