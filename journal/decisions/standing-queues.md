# Only a standing queue shrinks the window

## Problem

On separate machines, release 0.5.0 fell behind at 96 M points/s while its hosts were half idle. The [window](flow-control.md) compared one commit at a time with the shortest
that it had seen. A pause of a replica, and the distance to the next majority after the loss of a site, both looked like a queue. The window fell to its floor of 256 KiB, which carries 6 MB/s at 40 ms.

## Design

| Part | Rule | Why |
| --- | --- | --- |
| Standing queue | The window shrinks only after every commit of 50 ms and two rounds was late | After a pause, some commit is fast again. Behind a queue, none is |
| Path delay | The base delay is at least the shortest acknowledgement of the replica that completed the majority | Distant replicas are timed before they are needed, and a queue cannot raise a minimum |
| Growth | From a base delay of 10 ms on, a full window without a queue doubles | It grew by 16% in each commit of 40 ms |
| Fairness | The target falls from 20 to 10 ms as a window nears 16 MiB | The first window to double otherwise keeps its lead |
| Live allowance | A flow may have its frames of the present commit delay in flight, plus those of 20 ms and eight base delays | It keeps its rate whatever delays the commits. Its queue is the margin times u/(1−u), where u is its part of the capacity |
| Live rate | Bytes divided by the advance of the timestamps | A stall does not lower it, and the first request of a backlog shows it |
| Client | The lead window grows with the latency. A new connection is unlimited after one acknowledgement, unless its node lacked space | Each was a fixed amount for each round trip |
| Sockets | A backlog enlarges the send buffer, and a replica starts with a receive window of 4 MiB | `ss` showed both as the limit once the window was none |

No message or format changed, so any mix of releases works as before.

## Options

| Option | Result |
| --- | --- |
| Replicas report their queue delay | Not built. They do not see the queues of the link, of their sockets or of the node, so a backfill would fill those. It also needs a second mechanism for old replicas |
| The kernel's round trip as the base | Not built. It includes a router's queue, and the simulation has none |
| The base delay rises whenever the window is at its floor | An earlier experiment. Each writer takes the others' queue for distance: light writes waited 154 ms, and the limit of the test is 62 |
| Increase and decrease both by the shortest commit | The fastest producer of the model got 4.6 to 6.5 times the bytes of the slowest. The limit is 4 |
| Larger additive steps against that: six variants | Each failed one of the five models. With the falling target, the ratios are 1.0 to 2.3 |
| Doubling in a near group too | The window reached twice its target, and a commit took 50 ms instead of 6 |
| Only a standing queue slows flushes and replays | Withdrawn. A replay itself causes single slow commits, and `TestReplayRateFollowsTheDelayOfLiveWrites` requires that it yields. Distance no longer slows them; jitter still does |
| A fixed 400 ms of live frames ("Shrink the journal's window only for a standing queue") | A producer that caught up on a disk of twice its rate delayed a light one by 205 ms in the model. It is now under 62 |
| A rate from any span of timestamps (the same commit) | A backfill of 7 MiB within one millisecond of timestamps counted as live, and the simulation sealed its node |
| Forcing `cubic` on journal connections | See below. Not kept |

## Results

Unless a row says otherwise, all processes shared 5 cores of a busy host with BBR, and the data was in memory. Runs marked * were read back without an error.
The candidates also had the other changes since the release.

| Workload | Release 0.5.0 | This design |
| --- | --- | --- |
| `uneven-commits` *: stall, ms | 7,880; 6,197; 7,878 | 300; 298; 407 |
| `fleet-backfill --scale 0.125 --duration 20s` *: stall, ms | 103; 107; 84 | 81; 127; 89; 94; 116 |
| Its backfill, M points/s | 13.4 to 14.9 | 10.3 to 13.4. The parent commit had 11.7 and 12.6, and like this one twice the exports |
| `saturation --scale 0.125 --duration 20s` *: stall, ms | 501; 806; 720; 675; 517 | 868; 831; 770; 759; 688. The parent commit: 772; 610; 701; 847; 535 |
| `overload` on 16 nodes and 8 cores of a quiet host, with a disk *: stall, s | 23.1; 18.4; 18.2 | 12.3; 12.3; 9.7 |
| Its longest time of a write in a node, ms | 1,276; 1,523; 895 | 1,116; 858; 1,276 |
| Its final flush, s | 2.5; 1.1; 1.1 | 5.3; 4.4; 4.6 |
| `peer` for 12 s on 8 other cores of that host *: M points/s | 43; 55; 62 | 61; 65; 70 |

The median of `saturation` is 14% above that of the release, with overlapping ranges and no established cause.
The last four rows, and the first three runs of `fleet-backfill`, had the fixed allowance of 400 ms and the default socket buffers.

On a quiet host, with 4 to 12 cores for each workload, in alternation. Only the runs of this design were read back, all without an error.

| Workload | Limit | Release 0.5.0 | This design |
| --- | --- | --- | --- |
| `paused-group`: time to catch up, s | 1.4 with 4 MiB in each commit | 2.50; 2.58; 2.63 | 1.84; 1.76; 1.60 |
| `distant-commits`: stall, ms | 50 | 5,933; 5,569; 5,633 | 156; 176; 155 |
| The same, this design with `cubic` | 50 | | 981; 132; 65 |
| `uneven-commits`, this design with `cubic`: stall, ms | 70 | 9,038; 8,597; 8,360 | 110; 99; 145 |

The 981 ms began 1.5 s before the fault. That stall and the 132 ms were not traced.

| Time to catch up in `paused-group` on 5 cores, each change added to the last | s |
| --- | --- |
| The parent commit | 3.5 |
| The standing queue, the path delay and the live allowance | 2.7 |
| The client's windows | 2.8; 3.0 |
| The receive window. The first acknowledgements came 0.2 s sooner | 2.8 |
| The send buffer | 2.3 |

`distant-backlog` caught up in 1.9 s with the parent commit, and in 1.2 and 1.3 s with all changes.

## Backfills beside exports

The lower rate of `fleet-backfill` is no limit of the window. Its cores are saturated, and the exports now get two to three times as much done. Without them, the backfill is faster than that of the release.
The change that gave them more was not identified.

These runs alternated, with `--scale 0.125 --duration 20s` on 4 cores, and all were read back. Other work kept the host's load average between 30 and 95, so only neighboring runs compare.

| Workload | Release 0.5.0 | Later build |
| --- | --- | --- |
| `fleet-backfill` without its exports: M points/s | 18.6; 19.9 | 24.2; 24.4 |
| With them, while profiled: M points/s | 12.7 | 10.7; 10.7 |
| M exported points | 68 | 133; 128 |
| With the faster sort: M points/s | 11.6; 9.2; 15.9 | 8.3; 14.4; 14.4 |
| M exported points | 47; 55; 69 | 111; 166; 174 |
| CPU seconds of the replicas | 24.0; 21.9; 20.5 | 16.9; 13.3; 13.9 |
| Stall, ms | 215; 133; 111 | 142; 100; 96 |
| `saturation`, with the faster sort: stall, ms | 829; 426; 379 | **986; 761; 720** |
| Its background writes, M points/s | 5.2; 5.2; 7.0 | **1.6; 5.1; 2.2** |
| M exported points | 18; 16; 27 | 27; 53; 31 |
| Time to the end of its replay, s | 5.3; 5.4; 3.5 | 2.2; 2.8; 2.0 |

In both versions, the sort of the backfill's descending batches took half of the replicas' CPU time, and 15% of the nodes'. It now reverses each ascending sequence first, so those batches are already in order.
In `BenchmarkSortPoints`, 20 such batches take 24 to 36 ns for each point instead of 98 to 114. One late batch in a tail takes 1.7 to 3.2 instead of 1.3 to 2.1.

`saturation` remains worse than the release. In the two runs that were inspected, its longest stall began at the kill.
The replay ends twice as soon, so it may take processors from the takeover. That was not tested.

## BBR

Three effects had no explanation, and came from the host's TCP.

| Observation, one run each | BBR | `cubic` |
| --- | --- | --- |
| `uneven-commits` | 294 ms, at 9.4 s | 100 ms |
| 40 ms are added to open connections, at 1 M points/s | 283 ms, once, 7 s later | 80 ms |
| The same at 3 M points/s | 4 seals, 5,986 ms. Release 0.5.0: 3 seals, 4,716 ms | No seal, 74 ms |

The times fit BBR's rules: it keeps a minimum round trip for 10 s and sizes its window by that, and it then measures again with four packets in flight for 200 ms.
The servers leave the algorithm to the host. An operator selects BBR for links that lose packets, where `cubic` would fall behind for good. That case was not measured.
A switch at the first losses would return to BBR on any long-lived connection, and so would help only benchmarks.

## After a takeover

A trace of 31 collectors of `grid`, 40 ms from the successors, with commits of 40 ms, TLS and saturated cores. Times are in ms after the first stalled write, from one run.

| Step | Half | Last | Cause |
| --- | --- | --- | --- |
| Routes | 638 | 642 | |
| Handshake | 826 | 913 | Three round trips, and processor time |
| The first request has arrived | 885 | 1,277 | Its layout, on a connection in slow start |
| Marks are read, and it is journaled | 890 | 1,279 | |
| First acknowledgement | 1,053 | 1,441 | A commit on connections that were idle, and a round trip |

With a backlog of one second, new connections take the time, and the stall was 1.3 s before and after this change. The window matters for longer ones: it gave each of 31 producers at most 264 KiB for each commit, so the largest
needed 19 commits for a backlog of 2.7 s. That fits the 1.8 s on [separate machines](where-the-time-goes.md#what-stands-in-the-way), but is a calculation.
The replay did not delay writes in those runs: the longest of each 100 ms was about 100 ms both during and after it.

## What remains

- A producer without live frames stays at the floor if the round trip of open connections rises by over 20 ms while it fills the window. Its next pause raises the base delay.
- A producer whose live rate exceeds the capacity can queue 8 MiB in each node, until that delays commits by 500 ms.
- A planned handoff stalled its ranges for 540 to 670 ms in `distant-backlog`.
