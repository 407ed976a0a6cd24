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

Run 1 collapsed before the first fault, and its return cost only 1,088 ms. So the return was no special case: any burst overloaded a link that was at its limit. The old servers were not run with four queues,
so these rows do not separate the two changes. The links now warn when they are 20 ms late. They still cost 7 to 9 cores.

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
A window that doubles until it causes congestion was not built, because it finds its limit by causing the stall. The batches only shrink.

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
