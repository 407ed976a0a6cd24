# A slow replica, a slow etcd leader, and the layout

## Problem

Appends, seals and tail copies finish with the first majority. Three operations still depended on one particular server:

- A slice read left a replica only after 500 ms of silence, so queries waited for the slowest replica after a takeover.
- A repair asked the peers in the order of their indexes, with a timeout of 2 s.
- Every config store commit waits for the etcd leader's `fdatasync`. A slow disk there raised a machine's takeover to 1.6 s.

## Slice reads

A second replica is asked after 40 ms of silence. The first attempt to advance cancels the other, and an overtaken replica is asked last for 5 s.
A shorter timeout without a second attempt was not built: when all replicas are busy, it discards the work of each. Hedges add load in that
case too, so each one that loses doubles the delay.

The time from a node's crash until its ranges are replayed, in the simulation, with 12 nodes and one degraded replica:

| Replica | Without hedging, 3 seeds | With hedging, 15 seeds |
| --- | --- | --- |
| Link of 4 kB/s | 550 to 592 ms | At most 135 ms |
| Round trip of 200 ms | 261 to 294 ms | At most 135 ms |
| Paused for 450 ms in each 500 ms | 160 to 422 ms | At most 135 ms |

The simulation has no CPU time, so the cost of useless hedges in a large takeover is not measured.

## Repairs

A repair has one file for the parts of a segment, so it cannot fetch from two peers at once. It requests the status of all peers, and uses them in the
order of their answers, with a timeout of 200 ms. Only if records remain missing does a peer that failed get 2 s.

## The etcd leader

etcd's histogram of WAL syncs is the obvious signal, but an idle member has no samples, and its next write begins a takeover. Each member therefore
syncs one byte in its data directory twice a second, and serves the median of five samples. A leader at 20 ms asks the others, and transfers its role
to one that is four times as fast.

With `strace` adding 150 ms to each sync of the leader, on one machine with three nodes, three runs each:

| A node is killed | From the kill until its ranges have owners |
| --- | --- |
| 0.3 s after the delay begins, before the transfer | 1.29, 1.32 and 1.61 s |
| 5 s after it | 0.11, 0.18 and 0.19 s |

The transfer followed the start of the delay by 2.0 to 2.6 s. A leader that is slow for its network or its CPU keeps its role.

## Advisories are not problems

A majority in one rack could have been a warning in `problems`. But the rolling restart waits for `status --check`, so a cluster with two racks could
never have completed one, and finalizing an upgrade would have made an unchanged cluster unhealthy. Such findings are in a list of their own.
