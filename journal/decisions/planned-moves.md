# Planned moves, and the return of a site

**Problem.** In `fleet-sites` on 64 nodes, the return of the lost site stalled writes for 21 and 6.4 s, and healthy nodes were sealed. The first seconds had stalls and elections without a fault.
One of three runs of `peer` moved ranges, and lost a third of its rate.

All real runs used one host of 32 cores. We sampled the CPU time of each role and the packets of each emulated link once a second, and merged them with the logs and the latencies.

## The emulation was the largest cause

Each direction of a link was one TUN queue with one goroutine, and a write to it runs the receiver's network stack. That carried 18,000 packets/s, and the workload needs 38,000 on its busiest link.

| Run, seed 91 | Servers | Links | Latest delivery | Median before the first fault | Worst stall | Healthy nodes sealed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `3740c511` | One queue | 2,055 ms | 1,337 ms | 33,610 ms | 31 |
| 2 | With the next three sections | Four queues | 60 ms | 53 ms | 1,615 ms, at the loss; 512 after the return | 0 |
| 3 | Also with [the producers' distance](producer-distance.md) | Also without stale ports | 79 ms | 46 ms | 1,548 ms, at the loss; 702 after the return | 1, probably after the load |
| 4, seed 93 | The same, and later commits | The same | 67 ms | 34 ms | 1,273 ms, at the loss; 489 after the return | 1, as silent, which stalled writes for 251 ms |

Run 1 collapsed before the first fault, and its return cost only 1,088 ms. So the return was no special case: any burst overloaded a link that was at its limit. The old servers were not run with four queues,
so these rows do not separate the two changes. The links now warn when they are 20 ms late. They still cost 7 to 9 cores.

In runs 2 to 4, the stall after the return came while its 36 processes started on the same host, beside handoffs to the host that had failed earlier. In runs 3 and 4, the ranges returned to the site from 15 s later,
with stalls of up to 261 and 148 ms. The load ended before that was complete. While a site is lost, a handoff stalls writes for 300 to 480 ms, of which the normal write takes 110.

After the return in run 2, the median stayed at 90 ms, as if the site were still lost. We suspected the record of the replicas' addresses, and hanging connection attempts. The cause was again the emulation.
It recognized the site of a connection by its ports, and never forgot one. The witness makes thousands of attempts during an outage, and a node that later reused such a port inherited its 36 ms.
A SYN of another process now removes the entry. The median then fell to 47 ms within 9 s of the return.

## Rates are measured at different times

A range had a rate after four ticks of its node, and the ticks of the nodes are up to 1 s apart. Meanwhile the ranges of the later nodes weighed nothing, and received those of the earlier ones.
The fixed windows of 10 s did the same at the end of a load, when one node reported a tenth of the rate for 10 s and another zero.

| Option | Result |
| --- | --- |
| Any unknown rate postpones the rebalancing | Not built. With sporadic keys, some rate is always unknown |
| Ignore differences below 100,000 points/s | Not built. 1,000 small keys would never balance |
| Sliding windows, and a sum of the rates that has been steady for 2 s | Kept |

`peer --duration 10s --seed 4201` then reached 87.2, 89.4 and 87.3 M points/s and 10.2 to 10.3 M for each CPU second, without a move. It had reached 53 to 90.

`fleet` still rebalances once, about 10 s after its start, because each of its 40 waveforms weighs as much as 64 other streams.

## A returning site

Its nodes were eligible after 1 to 3 s. Its replicas were then still copying the outage over the link that its commits need, and its coordinators were not yet voters, so a handoff took 100 to 265 ms instead of 40 to 70.
A site without ranges now receives none by rebalancing until half of its nodes and all of its replicas have been healthy for 5 s. A takeover can use it at once.

The standby counts as such a site. That replaced the wait of 10 s before a site became the standby again, in which a standby with unreliable links had received ranges and returned them.

## Replays pace the handoffs

A replay starts once no range has moved for up to 400 ms. So the batches of a plan only postponed their replays, which then all began together. Each batch now waits for the replays of the previous one.
A window that doubles until it causes congestion was not built, because it finds its limit by causing the stall. A batch has at most an eighth of the sources, and half as many after one that caused congestion.

Replicas postpone the rewrite of a busy journal, and a replay of a few ranges forced it for all. That was 60% of their CPU time in the first seconds of `grid`. Such a source now flushes first.
A slower one does not, because 256 nodes that each hand over a ninth of their ranges would all flush within seconds. The gain of this change by itself was not measured.

## Keys on 64 nodes

1,000 keys of 1,320 points/s, a key of 10,000 streams with 300,000 and a hot key with 770,000 ran on 64 real nodes that shared five cores. The two large keys got a node each.

| Time | Busiest other node, over their mean |
| --- | --- |
| 3 s | 1.77 |
| 15 s | 1.12 |
| After the takeover of the host with the most ranges | 1.11 to 1.14 |
| 6 s after its return | 1.15 |

## 32 nodes join 256

| Where | Time until balanced | Worst stall |
| --- | --- | --- |
| The simulation, with 16 ranges for each node and almost nothing to replay | 3.4 s | 19 ms |
| 288 real nodes with 65,536 ranges on one host of 32 cores, idle | 34 s, for about 330 handoffs after their start | |
| The same under `fleet`'s streams | Unfinished after 12 s, at about 5 handoffs a second | 1.0 s |

That host was saturated, and had sealed 13 healthy nodes before, so it says little. **The goal of 20 s is not shown on real processes.**
On separate machines, we expect eight batches of about 0.3 s of handoffs, 0.4 s of delay and one replay each, which leaves 1.8 s for that replay.

## What limits 1,000 nodes

| Work | 64 nodes | 256 | 1,024 |
| --- | --- | --- | --- |
| One observation of the detector | 0.08 ms | 0.3 ms | 1.3 ms |
| The plan for a lost host | 1.6 ms | 4.4 ms | 8.6 ms |
| The plan for the loss of half of the nodes | 8 ms | 40 ms | 165 ms |
| The plan for an eighth more nodes | 5 ms | 36 ms | 167 ms |

`BenchmarkPlans` has the last three. The detector is not the limit: 48 replicas report 480 times a second, which takes 0.6 cores, and more frequent reports share an observation.

The limit is that each handoff is a revision for which every node copies and compares the table of all ranges, and a join needs a handoff from every node. The total work is the square of the nodes times the ranges.
Two scans that read every record were large parts of it, and are gone: one on each node for each revision, and one on the leader for each sealed journal.
A table in shared chunks, as the client has, would remove the rest. The simulation pays that work on one core: a takeover of an eighth of the nodes and the next 3 s took 23 s with 288 nodes, and 262 s with 1,008.
Its write stall was 22 and 13 ms, with almost no CPU time charged. The join of 112 nodes to 896 was stopped unfinished after ten minutes of real time.

## The work of a join

`TestScenarioJoiningNodesReceiveTheirShare -join-nodes N` adds an eighth more nodes, with 256 ranges for each. The simulation runs all servers on one core.

| Nodes | Virtual time, s | Revisions | Real time, s | The same for each node |
| --- | --- | --- | --- | --- |
| 32 and 4 | 2.5 | 41 | 1.2 | 0.03 |
| 128 and 16 | 3.0 | 178 | 18 | 0.13 |

So the work of each node still grows with the nodes and the ranges, and the sum explains the ten minutes above. It does not explain a slow join on separate machines, where each node pays only its own part:
by the product of nodes and ranges, that would be about 0.5 s of a core with 256 nodes, and 6 s with 896. A run with 256, including its start, was stopped unfinished after 280 s. The copies of the table were 15% of the profile, and its comparisons 6%, so a table in chunks was not built.
The join of 32 nodes to 256 on separate machines probably waited for the takeovers of healthy nodes and for its replays. It has not been repeated.
