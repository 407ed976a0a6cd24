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

## Rounds that end too late

In `grid`, on one host and on separate machines, writes were refused for 5 to 12 s when the nodes first flushed. The model behind the thresholds frees a node's bytes with its flush.
The shared log shrinks only after the last node of a round, so its utilization passed 75%, at which all nodes flush. Until 80%, each flush had an eighth of its slots' time, and took 10 to 20 s in its turn.

| Change | Reason |
| --- | --- |
| After its start, and after a flush above 75%, a node flushes once at a random 12 to 57% of its part of the space | The first round ends before the watermark, and later ones overlap |
| The least share of flushes and replays rises from 35% of utilization, to all of their slots' time at 65% | A refusal costs seconds, and congestion milliseconds |
| A journal with under an eighth of its part of the space flushes at most every 10 s | That limit was relative to the group's mean, which is tiny while one node retains the log. Nodes then flushed 1 to 5 MB every 2 s, each time with all edges |
| A relocation ends while flushes are urgent | It took up to two steps of 2 s between two flushes |
| A replay step has up to 128 MiB, in proportion to `--buffer-limit` | Each step rewrites the edges of its streams |

They were measured only together. A ninth of `grid` ran on 8 nodes and 5 CPUs of a busy host, three times alternately, without a read-back. The longest writes were 19.8, 6.7 and 12.2 s before, and 9.8 s, 88 ms and 8.7 s after.
**That host's speed varied too much to prove a gain,** and the full size was not run. In both slow runs after the change, writes fell behind before the journal was full. The first also sealed two healthy nodes. In a sixteenth of `saturation`, the p99 of live writes was 209 and 221 ms before, and 202 and 233 ms after.
