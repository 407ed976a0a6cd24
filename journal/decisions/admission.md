# One admission controller, and one space signal

## Problem

Eight loops controlled load, and they compensated for each other. Work that none of them knew still stalled live writes: a descending backfill
for 7 s, and ten subscribers for 1.7 s.

"Quiet" figures are from an otherwise idle 32-core virtual machine with one disk, and "shared" ones from one with a load average of 25 to 85.
*Backfill* is `fleet-backfill` without its crash, for 30 s, on 12 nodes that share 6 cores with the other servers. *Overload* offers 180 M points/s to 24 nodes
on those cores. The generators have other cores. Each figure is one run, and none was read back.

## A write is charged before its admission

A queued point counted as one or two bytes, and as 18 once it was applied and found late. Buffers of 512 MiB reached 968 MiB, and refused everybody.

| Option | Result |
| --- | --- |
| Let light producers exceed the limit | A trial stalled for 0.35 s, but the limit then bounds nothing |
| Predict lateness from the layout's last timestamp | Not built: another producer can write the same stream |
| Reserve 33 bytes for each point until it is applied (chosen) | Shared: 267 ms, and at most 450 MiB |

The reservations also bound the queue, so its own limit and reserve were deleted, and so was the periodic measurement of all buffers.

The simulation found another gap in 1 of 60 seeds. A node reserved journal space only for the light producers that it saw, but the quota belongs to the
group. A producer whose recent writes to one node exceed twice the mean journal now leaves a reserve too. Requiring that of every node's heaviest
producer was wrong: it refused a fleet at 87.5% of the quota, in favor of nobody.

## When to flush

Three triggers became one rule on the highest utilization. A model had 64 equal nodes that start together, and flushes that take 5% of the time in which the quota fills.
A *share* is an equal part of half of the quota. Each row has three seeds.

| A node flushes above 50% if | Most concurrent flushes | Flushes | Peak utilization |
| --- | --- | --- | --- |
| The utilization passes its random threshold of 50 to 70% (before) | 35 to 41 | 1,722 to 1,849 | 72% |
| It has 1 to 2 shares, falling linearly to 0 at 87.5% | 32 to 40 | 1,685 to 1,745 | 58% |
| It has 1 to 3 shares, falling quadratically | 16 to 22 | 1,332 to 1,433 | 68% |
| It has 1 to 2.5 shares (chosen) | 13 to 19 | 1,405 to 1,512 | 69% |
| It has 1 to 4 shares | 10 to 64 | 1,186 to 1,500 | 92% |

The second row was the first guess. Any threshold that follows the common utilization brings the nodes back into step. All nodes still flush together at 75%,
which an overload reaches when its flushes are slow.

## The controller

The time slices of [queries](query-admission.md) became weighted classes. One share, which halves at a late timer or a slow commit, replaced the
processor pacer and the replay pacer.

- A request cannot hold a slot from its start, because it mostly waits. With one slot, 128 idle subscriptions would delay each query by 1.3 s. So the server
  charges each request and response an estimated cost, and only under congestion. That alone lowered the stall beside ten subscribers to 90 ms (shared).
  It slows a stream of requests, but cannot interrupt one long computation that takes no slot. The test of all endpoints found one, in the audit log.
- Punctual timers are sampled 25 times as often as slow commits, and at first canceled them. The share now does not rise directly after a slow commit.
- Producers took turns for the window whatever the size of their portions. With deficit round robin, the test's bound on the ratio of their rates fell from 8 to 4.

| Quiet; each row includes those above | Descending backfill: stall, ms; M points/s | Ascending: the same | Overload: goodput, M points/s |
| --- | --- | --- | --- |
| Reservations, controller, [early outlines](cost-of-a-point.md#replicas) | 163; 39 | 303; 67 | 26 to 50 accepted from 10 to 35 s |
| Applying writes takes slots; congestion postpones rewrites; one worker applies | 198; 41 | 222; 109 | Mean 59, lowest 41 |
| All background classes shrink to one slot | 114; 34 | 509; 84 | Mean 67, lowest 44 |
| Flushes keep their slots (chosen) | 123; 38. With 0.6 cores of steal time: 232; 18 | | |
| Later changes of the failure detector and the client (76e5306) | 152; 34 | | Mean 84, lowest 68 |

The second row was expected to lower the stall. It did not, because the minimum shares of 12 nodes still exceeded the 6 cores. In the third, flushes fell
behind the overload, so they got their slots back.

## Replays

A step shrank under load, and a range counted as 512 KiB. Each step needs several serial uploads, so a slow object store multiplied the time. Steps now keep their size,
and only their reads are charged. With 150 ms for each request, 512 ranges with 2.5 MiB were released after 0.7 to 0.9 s instead of 2.9 to 3.2 s (shared, three pairs, read back).

## What remains

- The worst stalls of an ascending backfill fell into the 5 s in which, or just before which, three replicas deleted 8 GB of log files from one disk. Pacing those deletions was not tried.
- The overload's goodput after the first flush was 95% of its first 5 s in the last row. In two earlier runs, which sealed healthy nodes, it was 62 and 66%.
- Memory pools ([request-memory.md](request-memory.md)) and the journal's own credit are still separate limits.
