# 96 M points/s, and 256 nodes

## Problem

Neither load had been read back through a failure on separate machines. `headroom` had used 48 cores and stalled for 820 ms at the loss of a host, against goals
of 28 and 250 ms. On 256 nodes, writes had stalled for 6.9 s. **Both loads are now read back without a violation, and both still miss their goals.**

## Setup

| Machines | `headroom` | 256 nodes |
| --- | --- | --- |
| Hosts of 4 nodes | 16 of 6 cores | 64 of 3 cores, and 8 that join |
| Replicas, in four groups | 12 of 6 cores | 12 of 4 cores |
| Coordinators | 3 of 2 cores | 3 of 4 cores |
| Generators, with 2 large collectors each | 8 of 4 cores | 16 of 3 cores |
| Object store | 6 of 4 cores | 3 of 4 cores |

TLS and tokens were on, and the settings were the defaults, with 256 ranges for each node. The object store was a sharded in-memory mock of S3, with a router on each host.
It is not in this repository, and the runs say nothing about a real service. The traffic passes through tunnels on the machines' own cores, so the
machines used about twice the CPU time of the servers. Processors differ by up to a factor of 2, and some machines had a core of steal time.
Each figure is from one run, and no run alternated with a release. The earlier figure of 820 ms is from 90 s on hosts of 8 cores.

## `headroom`

Each run lost a host at second 130. The builds also differ by unrelated commits, so the rows do not isolate a change.

| Build | Duration | Cores: nodes, replicas, coordinators | Healthy nodes sealed before second 130 | Worst write stall |
| --- | --- | --- | --- | --- |
| `8461716`, with even groups | 3 min, not read back | 30.1, 25.5, 1.6 | 35 | 13.5 s, on one generator |
| With changes 1 to 3 | 3 min, not read back | 26.5, 16.6, 1.4 | 21 | 28 s, on one generator |
| With changes 1 to 5 | 5 min, 28.8 G points read back | 27.6, 15.9, 1.4 | 8 | 1,624 ms |

In the last run, the median was 62 ms and the p99 up to 1,069 ms. The worst stall was 793 ms before the loss, and 1,287 ms in its second. The lost journals were released
after 22 to 27 s. 24 healthy nodes were sealed during the load, and the worst stall preceded such a seal. The longest read took 5.2 s. The final flush took 7 s, and the read-back 7 minutes.

1. **A busy journal is rewritten after 45 s instead of 20 s.** Rewrites were 68% of a replica's CPU time, mostly for files that a flush freed seconds later.
   They are now 37%. The shared log fills further, so nodes flush earlier, and a takeover has more to rewrite.
   Released records can also stay in a log file for that long, which leaves 15 s of the 60 s for reclaiming space. That delay was not measured here.
2. **Joined frames are transposed in one loop.** One block of two frames had sent its whole layout down the slow path. Alone and alternately,
   `BenchmarkBuildFromBlocks/columns=12500` takes 25, 29 and 25 ns for each point, against 30, 40 and 34.
3. **The detector's cost of a takeover follows the write rate.** It assumed 150 ms, but a takeover costs 600 to 1,300 ms at this rate, and its replays made further hosts late.
4. **The tolerated silence rises to 180 ms.** After change 3, each takeover that we examined began with a silence of 125 to 142 ms. This adds about 60 ms to the detection of a lost host.
5. **Flushes do not pause above 80% of the buffers.** In the second run, five nodes refused writes as overloaded. Each had about 400 ranges, and their hosts had idle cores.
   A congested node flushes with an eighth of its slots, which we infer was too slow. No stall above 2 s recurred.

### Roofline

| Resource | Limit | Measured |
| --- | --- | --- |
| Collectors send | 384 MB/s, at 4 bytes for each point | 394 MB/s |
| Nodes send | 1,317 MB/s: three copies, and 1.72 bytes to the object store | 1,415 MB/s |
| Cores | 17: 10 for the points at the cost of `peer`, and 7 for 123,000 requests/s at 60 µs | 45 |

The generators were not the limit: none used more than 2.2 of its 4 cores, and the p99 of the send lag was at most 11 ms. No machine of the object store used more than 0.8 cores.
It received 188 MB/s in 25 uploads/s, and 2,700 reads/s.

The remaining stalls coincide with flushes and replays, in which a host's servers use 3 cores instead of 1.5 and its tunnels 2 more. From second 270 to 281, all 15 hosts flushed, and writes stalled
for 1.5 s without a seal. The nodes of a host do not coordinate their flushes, and each sizes its work for all cores of the host. They now [flush in sequence](flush-queue.md).

### Wrong guesses

| Guess | Result |
| --- | --- |
| Uploads fill the host's link | The round trip to the replicas was 8.8 ms during uploads, and 7.2 ms otherwise |
| Copies of 12 MiB prolong the pauses of the garbage collector, which reached 98 ms | They reached 144 ms without those copies. `5dbb479` has the trial, which the last run included |
| Moves of slow replays cause the long stalls | One preceded the stall of 13.5 s, but none preceded that of 28 s |

## 256 nodes

### Journal groups

Nodes that started together chose from the same stale counts, and gave four groups 46 to 84 nodes. A transaction that fails if another journal was created would be exact,
but needs up to 33,000 attempts for 256 nodes. A random delay fails when etcd is slow. Neither was built. Instead, each node registers, reads the
registrations, and lets its index among them select a group, unless that group already has its share. That costs two reads, and nothing in a cluster with one group.

256 nodes then gave each group 64, and 32 joining nodes gave each 8. No node changed its group. Nodes that start before all groups are complete still choose among the complete ones.

### Faults

The load is four times `fleet`: 160,000 streams from 32 collectors. Times are the worst write stalls in milliseconds.

| Phase | Goal | `76e5306`: 165 s, 3.2 G points read back | Direct connections: 40 s, not read back |
| --- | --- | --- | --- |
| The first 10 s | | 3,827, on a generator that started 3 s late | 1,317 |
| No fault | | 818; over 300 on a typical generator | 458; 131 to 226 on 12 of 13 generators |
| A node crashes | 100 | 471 | 888, with a healthy host sealed |
| It returns | | 930 | 428 |
| A host is silent | 250 | 1,405 | 443 |
| It returns | | 898 | 688 |
| A link has 0.4 times the needed bandwidth | 500 | 854 | Not run |
| 32 nodes join | 500 | 1,500 | Not run |
| Cores: nodes, replicas, coordinators | | 43.5, 14.8, 3.7 | 39.1, 14.2, 2.6 |

In the first run, one generator missed the start, so the load was 19.1 M points/s instead of 20.4. In the second, three started 10 s late, and the figures are those of 5 s intervals.
The first run had 85 seals, of which 9 were the direct result of a fault, and 49 more in its final flush and read-back. Two hosts without a fault had 38 of the 85.
The crash was reassigned after 130 ms, and the silent host after 260 ms. No generator used more than 2.2 of its 3 cores.

In the first run, the collectors wrote through aggregators. Each link carried 2,300 points/s, far below the 20,000 at which it connects directly, but 16 aggregators
send an owner as many messages as 32 collectors do. The median was 150 to 200 ms. A producer above 250,000 points/s in total now connects directly.
At 600,000 it leaves its aggregator after 6 s, and opens all of its connections at once. That probably caused the stall of 1,317 ms.
A first write of more than 2,048 streams now connects directly from the start.

## What limits 1,000 nodes

The last column is a linear extrapolation, and [later measurements](planned-moves.md#what-limits-1000-nodes) replace those of the detector and of the rebalancing. The saturated rate from 8 to 64 machines was not measured again.

| Cost | At 256 nodes | At 1,000 nodes |
| --- | --- | --- |
| Each call waits for the slowest node | About 160 ms in 5 s without a fault; about 85 ms in 20 s on 64 nodes | Some host is almost always late |
| The detector, in one goroutine of each coordinator | 0.25 cores | 1 core: it saturates |
| A large collector's requests | About 8,000/s, and 0.4 cores | 22,000/s, and 1 core. Each node gets 2,800/s instead of 1,000 |
| An aggregator's messages, at 67/s for each owner | 17,000/s | 67,000/s, twice what one of these machines carried |
| Rebalancing, one handoff at a time | 76 ranges/s; the join needed 7,300, and was unfinished after 60 s | 6 minutes to add an eighth |
| Ranges, at most 131,072 | 256 for each node | 131 for each node |
| Nodes and replicas | 0.15 cores for a node; 1.2 for a replica of 64 nodes | The same, apart from the requests |

The first row is the limit of the design: hashing gives every collector streams on every node, so any delay or handoff stalls all of them.
Giving each collector a few nodes would remove it, together with the third and fourth rows.
