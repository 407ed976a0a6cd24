# Design of the benchmark

## Problem

The main figure is the worst write stall, and it counts only if the same run lost and doubled nothing. A run acknowledges
150 million to 6 billion points, on a machine whose cores the 70 server processes also need.

## Checking values without storing them

| Option | Cost | Result |
| --- | --- | --- |
| Keep every point | 16 bytes a point: 96 GB at 6 billion | Not built. |
| A count and a checksum for each stream | Small | Not built. It cannot check a live query, a window or an overwritten point, or say what is missing. |
| Values as a function of stream and frame index, and one record for each batch | 24 bytes a batch | Chosen. |

One core generates a float32 signal in 7.9 ns a point and a random walk in 3.2 ns (`go test ./internal/dev/synth -bench .`,
with other work on the machine). The walk has no random access, so a check replays it from its start. The final check read
and compared 190 million points in about 6 s.

A batch's record holds when each of its two versions (provisional and corrected) was sent and acknowledged. That decides, for
any query, which points are required, allowed or forbidden.

## Latency of unaffected streams

A frame of 5,000 streams goes to all 64 nodes, so its one acknowledgement always includes the victim. Probe streams would
measure one node's latency, which is not comparable with the slowest of 64. Each call is instead sent as two stream sets on
the same writer: the victims' streams, and the rest. The client splits by owner anyway, so the messages are the same. The
price is that victims must be known before the load starts, and random faults have no such figure.

## Partitions

Network namespaces would need listeners that are not on loopback. Rules by port miss a node's outgoing connections. Each
server therefore runs in its own Unix group, and an nftables rule records the ports of the packets that this group sends.

The first version missed idle outgoing connections until they sent something, so a node that could not receive still got
one etcd watch event. That exposed a real defect: the node learned of its seal, opened a new journal within milliseconds, and
inherited its own ranges before any replica had reported on it. The stall was 2.7 to 2.8 s in three runs. With ranges going only
to nodes that their replicas hear, and the rules also listing the connections in `/proc`, it was 0.7 to 0.8 s. The two
changes were not timed separately.

## Degraded links

A host's link needs limited bandwidth, loss and delay, in both directions and shared by its nodes. The test kernel has no `netem`.

| Option | Result |
| --- | --- |
| A TCP proxy | Not built. It misses a node's outgoing connections, and hides loss from TCP, whose retransmission timeout causes the stall. |
| `tbf` for bandwidth, nftables for loss, and NFQUEUE for delay | Not built. It is three mechanisms, the kernel has no `nft queue`, and a rule would drop loopback segments of up to 64 KiB in place of packets. |
| nftables marks the host's packets, and a route sends them through a TUN device | Chosen. One function models all three, and healthy hosts stay on plain loopback. |

The routing rules need a private network namespace, so the benchmark executes itself again in one. The cost is that a delay of the
generator's process also delays the degraded host's packets.

The effects were measured with the counters of the TUN devices and with `/proc`, on 6 nodes, and with two plain HTTP servers on one link:

| Fault | Measured |
| --- | --- |
| 3 Mbit/s | 2.97 Mbit/s sent |
| 16 Mbit/s, two transfers of 500 kB | 527 ms up, 537 ms down; the payload alone needs 500 |
| 5% loss | 4.8% of 16,096 packets sent, 5.0% of 15,014 received |
| 100 ms of delay, two round trips | 407 ms |
| A tenth of one core | Stopped in 471 of 533 samples |

`throttle` alone lets a node use every core of the machine in its 10 ms, so `fleet-slow-node` also confines it to one.

All clients are in one process, so a Unix group cannot tell them apart. For `block_clients`, each connects from its own loopback address.

## Measuring the capacity

`overload` first measured the capacity with 16 batches in flight for each producer. On 8 nodes and 4 cores of a busy machine, that gave
8.3 M points/s, and the tenfold phase then reached 30.6 M: latency had limited the closed loop, so the first phases were no overload.
With 256 batches it measured 20.7 M, and the three overloaded phases reached 101 to 118% of that. Each is one run.

## Holding 8 GB unflushed

The first two runs of `big-journal` and `slow-survivor` passed, with journals of 613 MiB and 63 MiB. The report's warning that
the victim had flushed its preload was what showed it. Raising the quota from 16 to 20 GiB was a wrong guess. The preload
lasted over a minute at 23 M points/s, which placement takes as sustained load, so it moved the victim's ranges to other nodes.

| Option | Result |
| --- | --- |
| Pause the preload for 20 s in every minute | Not built. It depends on the window lengths of the load meter. |
| `coordinator --ignore-load` | Chosen. It also suits an operator's long backfill. Only these two workloads use it. |

A node flushes early when the journal group passes half of its quota. A dead node's journal thus pins about half of the
quota at most, and `slow-survivor` cannot use a quota that the pinned segments alone would exhaust. `journal-full` covers a
takeover with no free quota.

## Readiness

A cluster first counted as balanced when each node had half of an equal share of the ranges. A 200 s soak then failed with one
node at 24 of 1,536 ranges, because placement had weighed a 7,680 Hz stream. That share is now required only until the
nodes have measured rates.
