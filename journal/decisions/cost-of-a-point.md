# The cost of a point in `peer`

## Problem

`peer` stored 8.2 to 9.3 M points for each CPU second, against 9.6 to 11.2 M in 89c00c8. The goal is 1.2 times the latter, about 80 ns for each point.
Figures are from an otherwise idle 32-core virtual machine, unless they say "shared".

## Roofline

| Part, ns for each point | Floor | Profile before the changes to wake-ups |
| --- | --- | --- |
| Unpack, buffer, compress and summarize | 10 | 29 |
| Requests, acknowledgements and records in the nodes | 11: a write to a socket takes 14 µs and a read 4 µs, for 1,875 points | 28 |
| Flush | 2 | 8 |
| Garbage collector and scheduler of the nodes | 0 | 10 |
| Three replicas | 5 | 24 |
| Coordinators, which do not depend on the points | 0 | 5 |

The other floors are estimates, mostly from [deferred-apply.md](deferred-apply.md). Most of the rest is wake-ups and cache misses.

## The regression

Profiles of both versions had no new expensive function. The nodes had 35 to 60% more context switches, and each system call took longer.
So the candidates were switched one at a time, in two runs of 12 s, instead of bisecting commits.

| Change, alone | M points for each CPU second | M points/s | Kept |
| --- | --- | --- | --- |
| 89c00c8 | 9.1, 10.2 | 69, 75 | |
| None | 8.9, 8.8 | 70, 71 | |
| The event loop never [blocks in `epoll_wait`](single-frames.md), as in 89c00c8 | 9.3, 9.8 | 80, 81 | No |
| It sends and completes records of up to 256 KiB itself | 9.9, 10.2 | 78, 78 | Yes |
| One task applies the queue | 9.9, 10.0 | 77, 78 | Yes, unless a backlog or a reader needs more |
| One record in flight | 9.4, 9.7 | 69, 72 | No: it adds half of a round trip |
| Runs of 1,024 points, which bypass the tail | 8.6, 9.5 | 64, 71 | No |
| A heap goal of twice the live heap | 8.9, 9.7 | 68, 77 | No |

The probable cause is that a blocked loop keeps its processor, so each goroutine that it starts needs another thread to wake. The gains do not add up. With both
kept changes, a loop that never blocks gave the same 9.9 M points for each CPU second, although 76 instead of 71 M points/s. It stays, because it helps `fleet`.

In three alternating runs of 20 s, 76e5306 stored 11.1 M points for each CPU second at 80 to 82 M points/s. 89c00c8 stored 10.4 to 10.8 M at 76 to 80 M points/s.
That is 1.06 times as many, so the goal is missed. The coordinators now take 6% of the time, against 3%.

## The slow start

Later commits reached 62 to 70 M points/s in runs of 10 s, so a regression since 76e5306 was suspected. That was wrong: on one machine, 76e5306 gave 48 to 59 M
points/s in such runs, and 03c6bea 57. The timeline had the cause. The median was 15 ms for the first 2.4 s and 6 ms afterwards, because the 64 producers moved to an
[aggregator](aggregation.md) before their rate was known. A longer run hides more of that. A producer now measures its rate for eight rounds first.

| Change, in alternating runs of 10 s | M points/s before | After | Kept |
| --- | --- | --- | --- |
| Eight records in flight instead of two, alone, with much steal time | 57, 16, 55 | 61, 18, 65 | For records of 16 KiB |
| Applying never pauses under congestion, alone, likewise | 57, 16, 55 | 35, 41, 60 | No: within the noise |
| No aggregator and the kept change, against 89c00c8 | 53, 70, 76 | 86, 91, 88 | Yes |

Leaving out the aggregator was not timed alone. By the timeline, it gains about 17% in 10 s. The last row stored 10.3, 11.1 and 10.3 M points for each CPU second, against 6.3, 9.9 and 10.3.
Its first run had a cold machine. The medians are 1.26 times the rate of 89c00c8, and 1.05 times its points for each CPU second, which still misses the goal.
No function has more than 7% of a node's time. The coordinators use 5 of 85 CPU seconds, against 2 in 89c00c8, largely for etcd's messages between members.

## Buffers

`go test ./internal/server/node/writebuffer -bench Apply`, shared, medians of three alternating runs in ns for each point:

| Change | `peer` | `headroom` |
| --- | --- | --- |
| Loops in groups of four, and no inline staging | 23.9 to 22.0 | 23.4 to 23.4 |
| Also runs of twice the length (another series) | 29.6 to 27.2 | 29.1 to 24.1 |
| Also prefetching tails and blocks (the same series) | 24.2 | 24.3 |

The first guess was that the loops were bound by instructions. They waited about 60 ns for each cache line. In a whole cluster these changes saved only 3% of that part.

Moving the resident heap to huge pages with `MADV_COLLAPSE` gained nothing: 9.1, 9.1 and 9.2 M against 9.1, 9.2 and 9.5 M without. It was not kept.

## Replicas

An overloaded replica spent half of its time reading evicted records back, to compute the outlines that freeing needs. It now outlines a record before
it evicts it. Rewrites then took two thirds of its time, for segments that a flush was about to free, so congestion now postpones those of busy journals.
The three replicas of the [overload](admission.md) went from 2.2 cores at 26 to 40 M points/s to 1.5 cores at 56 M. The two changes were not timed alone.

With a quarter of `headroom` on one group (shared), the replicas used 2.6 cores. System calls took 41% of that, rewrites 18% and outlines 5%. Nothing was read back from the
log, so that load needs fewer messages, and not cheaper rewrites.
