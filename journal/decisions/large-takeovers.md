# Losing a third of the nodes, and getting them back

## Problem

With small transactions and early detection, one site of three still stalled writes for 1.4 s, and its return for 2.3 s. The setup is `fleet` with TLS on
64 nodes over 16 virtual machines of 4 cores. No machine was out of CPU over a whole second, and profiles showed nothing. A log of each route change,
refusal and late acknowledgement in the clients, merged with the servers' logs in steps of 40 ms, showed four causes.

## Handoffs

Twenty nodes were paused for 7 s, and then returned. Each row is one run, and includes the rows above it.

| Change | Stall at the takeover | Stall during the handoffs |
| --- | --- | --- |
| None | 1,459 ms | 2,264 ms |
| A node waits for an epoch that a client has learned first | 847 ms | 582 ms |
| Each source gives its ranges to few targets | 878 ms | 206 ms |

A layout that arrives early was refused at once (0396158), so that it would not block the other ranges of its connection. But a refusal discards the
connection's layouts, and the routes changed every 22 ms, so the retry was early too. The wait is usually under 10 ms, and is cheaper than a refusal.

Giving each range to the lightest node connected every source with every target. Each such pair costs a read of roots, a replay step, and a new layout in every client.

## Replay competes with the backlog

All ranges had new owners 130 ms after the detection, and the backlog took another 300 ms. A whole site was cut off for 8 s, twice for each row, in one run.

| Change | Stall at the takeover | Worst stall in the 30 s after it |
| --- | --- | --- |
| None | 906; 1,012 ms | 387; 1,107 ms |
| The replay starts after 400 ms instead of 40 | 1,826; 1,047 ms | 586; 749 ms |
| A range also counts as at least 512 KiB of a step | 890; 482 ms | 174; 147 ms |
| Replicas also leave small sealed segments to their first reader | 429; 440 ms | 238; 297 ms |

The delay alone was our first guess, and only moved the burst. The pacer counted bytes, but a range with a few seconds of data costs a request to a
replica and several to the object store, so a "small" step read a hundred ranges at once on each of the four nodes of a host.
The replicas, of which both survivors are needed for every commit, rewrote the last segments of 20 journals at the moment of the seal.

The rows ran from the last to the first, so the earlier rows had more quarantine history behind them. The start delay that was kept grows with the
number of moved ranges, so that the takeover of one node is not slower to finish.

## The etcd leader

Raft's election timeout must exceed the slowest `fdatasync` of the leader, because heartbeats wait for it, so we did not lower it. Each follower instead probes
the leader over HTTP, and starts an election once a majority has had no answer for 100 ms. The leader is then replaced by the time that the nodes are detected:
losing the site with the leader stalled writes for 602 to 719 ms, and another site for 508 to 622 ms, before the changes of the previous section.

## Spacing the handoffs

A returning host received 200 handoffs a second, and stalled writes for up to 614 ms. With 25 ms between them, the same return took 377 ms, and that after
a power loss 350 ms instead of 468. A third took 511 ms instead of 207, so one run each does not settle it. A returning host is still sealed again in about
half of the cases, when its lag reaches the doubled limit of probation.

## 256 nodes

Two runs had 256 nodes on 64 machines, four journal groups, and eight collectors of 20,000 streams.

- The control plane is not the limit. The coordinators used about a tenth of their 8 cores, and a takeover took 29 to 81 ms from its detection.
- Nodes that start together choose their groups from the same stale counts, and gave them 46 to 84 nodes. Each correction is a drain and up to 255 handoffs, during which writes stalled for 1.4 to 6.9 s.
- With fixed groups, the collectors differed from 48 to 1,379 ms in the same 5 s, so the limit is probably on their side. One goroutine writes to 256 sockets for each frame, 30,000 times a second.
  At 1,000 nodes that loop would need several cores. We have no profile that confirms this.
- The final flush of all nodes overloaded one SeaweedFS server. Some flushes succeeded, which the leader took as proof that the other nodes were at fault, and it sealed
  hundreds of them. Failed flushes on more than three hosts now count against the object store, unless they cover whole racks. That change was not run at this size.
