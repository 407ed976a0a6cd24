# The nodes of a host flush one at a time

## Problem

At [96 M points/s](scale.md), writes stalled for up to 1.5 s without a fault, while the nodes of all 15 hosts flushed within 11 s.
The [random thresholds](admission.md#when-to-flush) separate flushes only if those take about 5% of the time in which the journal fills.
There they took about a third, so the journal passed 75%, at which every node flushes. The thresholds also ignore hosts,
and two flush timers that coincide once do so in every interval.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Thresholds by the node's index on its host | Nodes with different thresholds or loads have different periods, so they drift into each other |
| Slots of the host's clock | A slot must fit the slowest flush, and a node must predict that its space will not last until its next slot |
| A lock file | Containers do not share one, and a paused node would keep it |
| Each node gets a quarter of the host's slots | A lone flush or replay would take four times as long |
| A due node takes a ticket, and polls the status of its three neighbors | It adapts to the duration of flushes, and stores nothing |

The queue is advisory. A neighbor counts as idle if it is silent for 100 ms, has failed to flush, or predates tickets. A node waits for at most 30 s,
and not at all once its space is nearly full. Replays, handoffs and requested flushes do not wait, because a client or a takeover waits for them.

## Result

**A gain in the stall is not shown.** A quarter of `headroom` ran for 35 s on one machine, with four nodes for each host and 14 cores for all servers.
The worst stall was 16 ms with the queue and 18 ms without it, in one run each. That setup does not reproduce the problem: its hosts share their cores, and
its object store is a directory. The run on separate machines was not repeated. A unit test shows that flushes which are due together run in sequence.
