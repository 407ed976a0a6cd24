# Placement keys, and the cost of the write path

## Problem

With hashing, every collector has streams on every node. [Requests](single-frames.md) then grow with collectors times nodes, and every frame waits for the slowest node.
The goal is 96 M points/s from 1,000 collectors on 18 cores, which is 187 ns for each point.

**All figures here are from 4 CPUs of a host with a load of 50 to 110 on 32 cores.** There, an idle cluster used 2.6 times the CPU time that it needs on a quiet host, and one benchmark
varied by a factor of 2. Only the differences between alternating runs mean something. No goal was measured at its full size.

## Designs of locality

Twelve collectors, the largest with 100 times the streams of the smallest, sent single frames of 5,000 streams to 8 nodes. Each design ran twice, in turn.

| Design | Cores of the nodes | p50 / p99, ms | Kept |
| --- | --- | --- | --- |
| Hashing | 1.13, 1.17 | 13 / 48, 11 / 35 | For streams without a key |
| Self-clocked batches: one small request in flight instead of two | 1.18, 1.13 | 18 / 49, 12 / 52 | No |
| Two active owners | 0.69, 0.67 | 2.8 / 15, 3.2 / 21 | No |
| A key for each collector | 0.64, 0.72 | 1.7 / 10, 3.4 / 21 | Yes |

The replicas used 1.2 to 1.3 cores with every design, because they sync as often as their disk permits. The commit "Try self-clocked batches instead of placement keys" has the second one.
The third was emulated by a cluster with two ranges, and no placement policy was built for it. It equals keys while two nodes can carry the load, which is not so for the goal,
and the loss of either stalls every collector.

A producer with one key has one link, so it never uses an aggregator, which needs three. Pacing stays: it delays only calls that are more frequent than the interval, and 50 ms never is.

With 40 keyed collectors on 8 nodes, the kill of one node stalled writes for 125, 178 and 183 ms. The p99 of the collectors without a stream on it rose from 16, 29 and 94 ms to 57, 145 and 150 ms.
**That misses the goal of 1.5 times.** The takeover shared their 4 CPUs, which may be the whole cause, but that was not shown.

## Roofline of `grid`

The counts follow from the workload, with one journal group. The prices are those of a quiet host in [single-frames.md](single-frames.md) and [cost-of-a-point.md](cost-of-a-point.md).

| Stage | Each second | Calculated cores: three replicas; six |
| --- | --- | --- |
| Requests and acknowledgements | 20,000 of about 17 KB: one read, one write and one wake-up each | 0.6 |
| Records | 8,000 to 10,000 of about 36 KB: a write, a read and a response for each replica | 1.5; 3 |
| Bytes, at 3.5 for each point | 336 MB in, and as much to each replica: encrypted, copied and decrypted at about 1 ns for each byte | 1.3; 2.4 |
| Syncs | 1,000 for each replica, of one write and one `fdatasync` | 0.6; 1.2 |
| Unpacking and compression | 96 M points at 24 ns | 2.3 |
| Flushes | 800,000 streams every 8 s, at 20 to 40 µs | 2 to 4 |
| Rewrites | None while flushes precede them. Otherwise 25 to 30 ns for each point and replica | 0 to 8; 0 to 16 |
| Heartbeats and etcd | | 1.3 |

The sum is 10 to 12 cores with three replicas, and 13 to 15 with six, if nothing is rewritten. A replica asks for flushes from 2 GiB of records without a segment file, so one group
makes the nodes flush every 8 s. In a profile of a sixteenth of `grid`, flushes were 40% of a node's time, and the garbage collector another 12%. **That is the next bottleneck.** More groups make flushes rarer.

## Changes

| Change, by itself | Before | After |
| --- | --- | --- |
| The node reads small writes only at the end of its record interval, whose timer is on the event loop. 4 nodes with the interval of 64: context switches a second | 9,651; 9,502 | 4,434; 4,447 |
| The same: cores; median in ms | 0.46, 0.57; 9.0, 9.1 | 0.40, 0.43; 9.1, 9.3 |
| The same on 8 nodes: cores | 0.98, 1.01, 0.98 | 0.77, 0.69, 0.68 |
| The idle heartbeat on that loop. 16 idle nodes, one run: context switches; cores | 14,318; 0.58 | 9,491; 0.44 |
| One loop for all points of a tail, with a cache of the last time column. `BenchmarkApply/grid`, ns for each point | 32, 41, 42 | 24, 27, 24 |
| The same in `BenchmarkApply/peer` | 19, 21, 24 | 23, 25, 24 |
| Tiles, and a fast path for two equal runs. The rewrite for a pair of collectors with keys, ns for each point | 220, 177, 192 | 145, 97, 127; with the new tail 99, 98, 84 |
| Tiles in the rewrite for one large collector | 37, 36, 32 | 36, 27, 25 |
| Replicas sync once a millisecond, on 8 nodes with a lowered threshold: cores; median in ms | 1.06, 1.23, 1.28; 14.5, 9.8, 8.1 | 1.17, 1.22, 1.20; 12.0, 5.6, 5.4 |
| One write for the TLS records of a frame, and acknowledgements without a goroutine: context switches of the replicas | 18,852; 19,287 | 16,417; 15,515 |

- The tail's groups of four had been tuned for exact timestamps. The rounding of C37.118 needs an escape in two of eight frames, so every second group fell back to a call for each point.
  The single loop may cost exact timestamps 2 ns. A quarter of `peer` stored 7.5 and 6.4 M points for each CPU second with all changes, against 6.9 and 6.3.
- The replicas of `fleet-devices` were expensive for three reasons. A stream in two layouts had its blocks sorted, two runs were merged point by point, and without keys each mutation has one column.
  The first two are removed. In a run of 114 devices on 4 nodes, fixed costs hid any gain.
- The paced syncs saved no CPU time here, because the shared disk already permitted only about 1,000 a second. They stay for the 14% in [write-path-wakeups.md](write-path-wakeups.md),
  and apply only to groups of 32 writers, so they delay no light load.
- The effect of the last row on CPU time was within the noise. Sending the hello with the upgrade saves one of five round trips to a successor, and was not timed.

[The cost of `grid`](cost-of-grid.md) continues this with runs at the full size.

## Wrong guesses, and what was not built

- The first comparison of the postponed reads, on 16 nodes, showed no gain. It saturated the CPUs, and a saturated process is never woken.
- Tiles were expected to halve the rewrite, because unpacking was a fifth of it in a cluster's profile. The rest is spread over twenty functions of the codec.
- With keys, a mutation has one range, so a segment file could keep the blocks as they are, and no replica would transpose them. That removes the rewrites, but a takeover would pay for them,
  and the quota would hold 3.5 instead of 2 bytes for each point.
- An idle cluster will not reach 0.5 cores without rarer heartbeats. Its coordinators alone have 10,000 context switches a second, for etcd's messages and the reports of the replicas.
- A query applies the whole queue of its node. With dozens of queries a second on one node, each stream then receives a few points at a time, which was 29% of that node's CPU time.
