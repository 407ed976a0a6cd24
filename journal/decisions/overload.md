# Overload slows writers, and does not multiply their load

## Problem

`headroom`, 96 M points/s into 64 nodes on one host, acknowledged nothing for as long as it ran. The generator spent half of
its 10 cores encoding requests, and each node had refused 300 times with `unavailable`.

The replicas were slow, and a commit took over 4 s. A node whose window was full refused after 1 s, waited 1 s more for the
mutations that it had accepted, and then reported them as undecided. The client connected again and resent its whole queue. The
journal thus committed the same points again and again, and no acknowledgement found its connection open.

## Wrong guesses

- False takeovers. An earlier run had them, and [the silence timeout now adapts](takeover.md), but this one had none.
- The cost of sending layouts again. It was a quarter of the encoding, and an effect of the reconnects.

## Changes

They were applied together, and measured in one run.

- A refusal waits up to 30 s for the accepted mutations, so each connection that gets a mutation accepted makes progress.
- The client's 5 s timeout of a silent connection doubles, up to 20 s.
- The client encodes at most one request ahead of its socket.

The run then acknowledged up to 58 M points/s in each 5 s, with almost none in two of them, and caught up after 80 s.
`TestWritesAreAcknowledgedWhileCommitsAreSlow` fails without the first or the second change.

## The second collapse

On a freshly started machine the run still acknowledged nothing for 90 s. A profile had 2.1 of the replicas' 5.2 cores in page
faults of the log's write buffer: a replica that was behind took its whole queue, up to 1 GB, for one sync. The generator spent
5 cores on sending its queues again after each refusal. Each row below is one run, and includes the rows above it.

| Change | `headroom`, M points/s in each 5 s |
| --- | --- |
| None | 2, then 0 for 65 s |
| A sync takes at most 8 MiB. The log uses direct I/O. A node does not refuse while its journal commits. A column is read across single frames in one loop. Flushes for the quota are staggered | 69, 80, 48, 1, 23, 16, 35, 10 |
| A connection that follows a failure starts with 16 KiB and doubles | 31, 59, 22, 48, 42, 24, on a host that had lost 3 to 5 cores |
| Not kept: 10 rewrites at once, and earlier | 88, 94, 31, 14, 1, 4 |
| Not kept: almost no rewrites, and no staggering | 94, 81, 25, 23, 87, 7 |

Timed alone, direct I/O raised `peer` from 68.8 to 74.0 M points/s in one pair and left it at 62 in another, and did not change
the latency of `fleet`. The column loop lowered a rewrite from 45 to 48 ns to 30 to 33 ns for each point
(`go test ./internal/journal/segment -bench FromFrames`, three alternating runs). The other three were not timed alone.

The limit on a sync first broke a seal. `StoreTail` returned once its records had left the queue, and the driver's sync could have
taken the last of them without having written it. A reread found that, and no fault test did, because it needs a queue above 8 MiB.

## The remaining bottleneck

One host takes about 94 M points/s on 25 cores for 10 s, until the quota makes the nodes flush. From then on three logs
(1.15 GB/s), the segment files and the objects share one ext4 file system. A trace showed a replica's sync goroutine inside its write
and `fdatasync` for 86% of the time. Commits then stall for over 500 ms while 15 cores are idle.

The first guess was the device's bandwidth. Alone it takes 2.5 GB/s of synced direct writes to new files, with no write above 18 ms. The
second was that a sync waits for a file system transaction, but this file system has no journal. In a later run, the device's counters and
the replicas' kernel stacks showed two phases:

| Phase | Written, MB/s | Mean time of a write | Idle cores |
| --- | --- | --- | --- |
| Bound by the CPU, at first with 11 to 14 cores in the kernel | 440 to 1,340 | 1 to 3 ms | 2 to 6 |
| Bound by the device, which spent 0.6 to 1 s of each second in flushes, and 0.3 to 2 s in discards | 400 to 740 | 15 to 80 ms | Up to 22 |

The file system is mounted with `discard`, so each deleted segment or log file sends discards to the virtual device, and the replicas wait in
writes, flushes and discards alike. A disk for each replica, as in production, divides that work.
Half of the load holds on one host, and all of it holds on [separate machines](separate-machines.md).
