# Flow control follows delay

## Problem

After the changes in [overload.md](overload.md), each node still admitted 16 MiB ahead of its journal, in order of arrival. A backfill
put seconds of work before every live write, and could take the last space of the buffers and of the journal. Healthy nodes were sealed under overload.

Unless a figure says otherwise, it is one run on one 32-core virtual machine with one disk. "Shared" means that other work kept its load average near or above 100.

## A window that producers share

The window follows the delay of commits, each connection has a share of it, and the heaviest producer stops first when space runs out (e57a189).
The writers of a group wait in the same queues of its replicas, so they bound those without a message between them. A node that stops
reading is the only backpressure. Credits and priority flags were not built, so clients of the first release get the same treatment.

| Live writes of 2.4 M points/s beside a backfill; 4 nodes on 4 cores, shared | First release | With all changes but the pacer |
| --- | --- | --- |
| Longest live write | 8,536 ms | 638 ms |
| Points of the backfill in 30 s | 1,048 M | 907 M |

The constants of the window were not timed one by one. With 8 nodes on 4 cores, a quota of 1.5 GB and up to 33 times a load of 4.8 M points/s, neither version
sealed a node. The mean goodput during the backlog was about 22 M points/s, against 30 M for the first release, whose replicas took 3.0 GiB instead of 1.2 GiB.
The [bound on the directory](replica-memory.md#directory) has a cost of that size when the quota holds only seconds of writes.

## Probes kept an overload alive

With [forwarding](forwarding.md), a client probes each late owner on new connections. In `overload`, all 4,096 pairs of client and owner are late.

| Change | Goodput in each 5 s, M points/s | Sockets in use |
| --- | --- | --- |
| None, shared | 5, 12, 21, 36, 1, 0, 1, 1, 13 | Not sampled at the peak; TIME_WAIT was at its limit of 262,144 |
| Each false alarm raises the wait that starts a probe | 38, 11, 7, 0, 3, 4, 18, 32, 31, 27, 0, 0 | 39,604 |
| Also at most five races at once | 32, 10, 4, 74, 75, 54, 15, 4, 0, 24, 4, 1 | 9,000 to 13,000 |

The runs had different durations and measured capacities, so only their shapes compare. The first change alone was expected to be enough.
It learns only from answered probes, and a race that gets no answer starts further ones.

## The directory filled before the nodes flushed

`headroom` fell from 54 M points/s to under 5 M for 25 s, with a third of the processors idle. A record without a segment file counts twice in a
replica's directory, which was therefore full at 53% of the quota. Nodes flush at 50 to 70%. Rewrites then lowered the usage, so that most nodes never flushed,
and every point waited to be compressed three times. Large journals now also flush when the directory is 70 to 82% full.

| | Goodput in each 5 s, M points/s |
| --- | --- |
| Before | 54, 22, 4, 2, 0, 0, 0, 109, 45, 20, 36 |
| After, on a machine that lost 5 cores to other tenants | 32, 51, 13, 3, 0, 43, 30, 4, 8, 17, 63, 19 |

The longest collapse is shorter, but the mean did not rise.

## Flushes delayed the journal traffic

Sixteen nodes with `GOMAXPROCS=16` flushed together on 4 cores. Temporary code counted the gaps of over 80 ms between a node's echoes to its replicas.

| Option | Gaps | Longest, ms | Flush, s |
| --- | --- | --- | --- |
| None, shared | 22, 25, 20 | 410, 369, 301 | 1.2 to 1.4 |
| `GOMAXPROCS=4`, shared | 20, 14, 15 | 186, 286, 168 | 1.2 to 1.4 |
| `GOMAXPROCS=2`, shared | 10, 17, 14 | 173, 216, 239 | 1.2 to 1.5 |
| Pauses while timers fire late, shared | 8, 7, 7 | 189, 195, 280 | 1.2 to 1.4 |
| None | 20, 20 | 254, 341 | 1.0 |
| Pauses, which a flush starts with and which shorten slowly (chosen) | 7, 4, 3, 6 | 118, 111, 146, 231 | 0.9 to 1.1 |

The first guess was the garbage collector's pauses, but they had a large part in only a third of the gaps. Reading everything back caused no gap.
The pacer also slows bulk queries. In one pair of `peer`, it left the rate at 72 M points/s, with 8.6 M instead of 8.9 M points for each CPU second.
It depends on real processors, so the simulation does not run it. On a shared host, the final flush of one `headroom` run still got two healthy nodes sealed.

## What remains

Goodput under `overload` still has collapses, although it sealed no node in the three runs since the limit on races. In one run on a shared host, up to 5,300 sessions
in 8 s reached their timeout of 5 s and connected again, and up to 877 connections were forwarded without need. The longest time of a write in a node was 6 s.
In another, the sockets were empty and the generator half idle during a collapse. [overload-collapse.md](overload-collapse.md) has the causes.

Before the limit on races and the earlier flushes, `fleet-backfill` stalled the fleet for 1,034 ms, and the backfill got 24% of the spare capacity.
No write spent more than 171 ms in a node, and the p99 of the generator's own delay was 450 ms.
