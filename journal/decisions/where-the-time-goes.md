# Where the time goes at full size

## Questions that one host cannot answer

One host with 32 cores has 1.0 GB/s of disk, and `grid` with three replicas needs 1.07. Six replicas and two object stores need twice that, and the emulated links between sites take 7 to 9 cores.
So these need separate machines:

| Question | Smallest cluster that answers it |
| --- | --- |
| Does `grid-sites` sustain 96 M points/s for 10 minutes through the loss of a site and a host, with nothing lost? What is its worst stall, and where does the time go? | The 16 hosts of the target. A machine has 8 GiB of disk that loses unsynced writes, so the journal needs four groups of six machines. Each store receives 140 GB, which needs eight machines and a filer. Six coordinators and eight generators: 72 machines |
| What is the worst stall of `fleet` in 30 minutes of random faults with real power losses, and how many healthy nodes are sealed? | The 16 hosts, three replicas, three coordinators, three machines for the store and four generators: 29 machines |
| On 256 nodes, how long does a lost host stall writes, and how soon are 32 joining nodes balanced? On one host, 288 nodes saturate the cores | 64 hosts and 8 that join, of 3 cores; four journal groups, three coordinators, four machines for the store and 16 generators: 107 machines |

The machines were virtual. Their traffic passes through tunnels on their own cores, which limits a host to about 350 MB/s, and some lost half of their CPU time to other tenants.
The object stores were SeaweedFS 4.18 without fsync. The round trips between the sites were 6, 36 and 40 ms.
A lost machine was frozen, and then cut off and powered off. At 120 s a site was lost for 50 s, at 131 s a replica was killed, at 141 s a coordinator, and at 152 s a host was lost.

## Three runs of `grid-sites` failed

| Commit | Result | Cause | Correction |
| --- | --- | --- | --- |
| `6d33c3e4` | 19 s without a fault, then over 63 s; stopped | The tails of 25,000 streams, at 13 KiB each during a flush, filled a buffer of 512 MiB. The send window kept a base delay of 6 ms | The default buffer is 1/16 of the memory, up to 2 GiB. The base delay follows the path |
| `069b9918` | Over 107 s after the loss of the site; stopped | Each replica, on 3 cores, rewrote every sealed segment. All replays were slow, so 14,000 ranges were handed off. The journal filled | A replay counts as slow only at 8 times the others. Decoding takes at most two thirds of the cores. The later runs gave each replica 6 cores and the default quota |
| `bcfb7253` | Worst stall 37.5 s; not read back | A replica's disk hung for 12 s. The idle nodes of the returning site made five loaded hosts look slow. One replaying range blocked the rebalancing | Only nodes that own ranges are compared. Rebalancing begins when at most 1/64 of the ranges replay |

One host had shown none of these. The last corrections have unit tests and the run below, but no independent check.

## The fourth run

`8f82b481`, seed 6104, on 394 cores: 96.3 M points/s for 600 s. Of the 57.8 G points, every window statistic and a twentieth of the raw points were read back. None was lost, doubled or wrong.
**The worst stall was 9,674 ms, with no injected fault.** Times are in milliseconds. A dash is a figure that the run did not record.

| Phase | Limit | 50% | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A write, in a calm minute | The round trips to the node and to the second site, and a sync | 31 | 63 | 100 (99%) | 23 of the mean are in the node. The rest is the client's round trip of 4 to 40 |
| A write, while the site is lost | The same, with a round trip of 36 to 40 to the second site | 93 | 150 | 220 (99%) | The distant site is in every commit |
| Site: the decision to seal | About 400 for the whole takeover, calculated | - | - | 2,040 | False seals 1.3 s earlier had raised the detector's backoff. In the third run, the plan was written after 370 |
| Site: the ranges of its 32 nodes are reassigned | The same | 2,394 | 2,767 | 2,767 | The seals and the plan took 350 to 730 after the decision |
| Site: the calls that were due at the loss | The same | 108 | 2,969 | 4,562 | Calls to the lost site wait for the plan, and then for the resends of the others |
| Site: 4.4 GB of journals are replayed and released | Not in the stall | 47,700 | 82,000 | 101,000 | Three more faults occurred meanwhile |
| A replica restarts | No stall | - | - | 3,588 | Not examined |
| A coordinator restarts | No stall | - | - | 400 | 1,760 with a false seal just after it |
| A host is lost beside the site | About 400 | - | - | 2,495 | Not examined |
| The site returns | No stall | - | - | 775 | Not examined |
| No fault, at 19 s | No stall | - | - | 9,674 | Hosts that had lost half of their CPU time were sealed. The load had 103 seals, where the faults explain 36 |

| Each machine, in a calm minute | Compute, cores | Tunnel, cores | Idle, cores | Network, MB/s | Disk |
| --- | --- | --- | --- | --- | --- |
| 16 hosts of 8 cores | 1.0 to 1.45; 20 in all | 0.6 | 4.2, and 1.0 to 1.7 stolen | 91 to 151 sent | None |
| The same during the takeover | 3.1 | - | 2.8 | 195 sent | None |
| 24 replicas of 6 cores | 1.35; 33 in all | - | - | 65 received | 105 MB/s, 42% busy |
| 6 coordinators | 0.93; 5.6 in all | - | - | - | - |
| 8 generators | 0.9 | - | - | 30 sent | None |

The stores together received 333 MB/s in 38 uploads a second, and served 620 reads a second. The largest node had 3.5 GiB of resident memory, the largest replica 1.6 and the largest coordinator 0.4.

## What stood in the way then

The mean use of cores, links and disks is below half, so the stall is waiting: for a decision, and for takeovers that no fault required.

1. **False seals.** The detector cannot tell a host that loses its CPU to another tenant from a frozen one. Each false seal moves 12,500 streams, and raises the backoff that delays the next true one.
2. **The resends after the plan** took up to 1.8 s, on hosts with idle cores. The run has no profile of that interval.
3. **The replicas' cores.** They use more than the nodes, and need 6 each to survive the loss of a site.

A run on dedicated machines would separate the first from the product's own delays. None was available.

## `fleet` for 31 minutes

`39174dd9` on 29 machines, at 5.1 M points/s: 77 faults, one at a time, with real power losses. The 9.5 G points were read back with no error. [Benchmarks](../../docs/benchmarks.md#random-faults) has the stalls.
The lost racks were the slowest. Reads of marks probably waited behind the replay on a shared connection. They have their own since `42cbe96a`, which has not run there.

## 256 nodes

`8f82b481`, seed 6301, on 107 machines: 20 M points/s for 130 s. **The run failed, and was not read back.**

- The longest write took 11.7 s before any fault. The generators had 0.45 of their 3 cores idle, and machines lost up to two thirds of their CPU time. The cause was not isolated.
  An earlier commit, with an in-memory mock of S3, took 818 ms.
- A host was lost at 60 s. The longest write of the next 5 s took 3.9 s, which the run cannot tell from that background. 12 nodes were sealed, where the host had 4.
- 32 nodes joined at 80 s. In the next 50 s about 820 ranges were handed off, where their share is 7,300. The longest write rose to 16.9 s meanwhile.
- During the final flush, the object store timed out and reported no volume server. 326 seals followed, most for a node that could not use the store or was silent. The flush had not ended after 100 s.

## After the changes of flow control, flushes and the control plane

The questions, which were written before the machines were started:

1. Does `grid-sites` keep up at 96 M points/s, and does its backlog drain after the loss of the busiest site?
2. On 256 nodes with 65,536 ranges, how long do a lost host, a lost standby site and a start of all servers stall writes, and when are two stores synchronized?

One cluster answered both: 32 hosts of 4 cores, 24 replicas of 6 cores with disks of 8 GiB, 6 coordinators, 8 generators, and in each full site 10 volume servers and a filer of SeaweedFS.
The disks left each replica a quota of 4.3 to 5.8 GB, which is less than a minute of its group's writes. Other tenants took 10 to 30% of the CPU time, and over 60% of some machines for the whole time.
A lost machine was frozen at a fixed time, and was cut off or lost its power one or two seconds later. At 180 s the first site was lost, at 192 s a replica and at 202 s a coordinator were killed, at 212 s a host was lost, and at about 230 s the site returned.

### Three more runs of `grid-sites`

Each lasted 10 minutes. All windows and a twentieth of the raw points were read back, and none was lost, doubled or wrong. In each, some extracts of 5,000 streams failed by a timeout.

| Commit | Worst stall before the faults; with them | Cause | Correction |
| --- | --- | --- | --- |
| `a5dd1f37`, with BBR | 2.6 s; **49 s** | The backlog of the takeover had drained after 6 s. Then [one group with 14 of the 32 nodes](../bugs/cluster/one-group-has-most-nodes-of-a-site.md) filled its journal. A rebalancing moved one to four nodes in 15 s | Even groups in each site. Larger batches, which begin with the nodes that are behind |
| `673e4163` and that change of the batches, with `cubic` | 3.2 s; **297 s** and growing. The generators gave up about 63,000 writes | [Ranges that had spilled never caught up](../bugs/storage/spilled-ranges-replay-too-slowly.md), so a journal stayed full. Two of the store's machines were saturated too | The replay of spills has priority. The store's S3 gateways got 16 machines of their own |
| `762ab7ee`, with `cubic` | 5.4 s; **30.06 s** | See below | |

The last two corrections were made together, so the runs do not show how much each gained.

### The last run

57.8 G points, on 108 machines. Times are in seconds. A row of writes has the medians over its intervals of 100 ms, and its longest write.

| Phase | Limit | 50% | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A write in the first 40 s | One commit: 0.01 to 0.07 | 0.044 | 0.110 | 5.4 | The idle cluster had put all ranges into one site, and 5 healthy nodes were sealed |
| Both sites share the load | | | | 126 | Each batch of handoffs waits for a flush of about 10 s |
| A write from 100 s until the faults | The same | 0.037 | 0.082 | 1.2 | Not traced. Two healthy nodes were sealed in that time |
| Site: its 32 nodes are sealed and reassigned | About 0.4, calculated | 0.66 | 0.71 | | |
| A write in the next 12 s | About 0.5 | 0.080 | 0.184 | 3.6 | The two nodes of a surviving host were sealed for slow commits, 3 s after the loss |
| A write from 192 to 212 s | The round trips: 0.05 | 0.085 to 0.101 | 0.25 | **30.06** | Probably one group. Without the site, each of its commits needs a replica whose machine lost 58% of its CPU time and was 9% idle, and which served replays too. That is inferred from the samples and the group's falling usage |
| Site: its journals are released | Not in the stall | 34 | 53 | 82 | |
| A host is lost beside the site: reassigned | About 0.4 | | | 0.9 | |
| A write from 15 s after the return until the store has joined | One commit | 0.036 | 0.069 | 1.8 | Not traced |
| The returned store is synchronized, with 18 GiB | 92 at `--store-copy-rate` | | | About 255 | It showed no progress in the first 40 s. With the first version of its batches, it had not ended after 390 s |

| Each machine, from 100 to 178 s | Busy, with its tunnel | Taken by other tenants | Cores of its servers | Sent, MB/s | Disk |
| --- | --- | --- | --- | --- | --- |
| 32 hosts of 4 cores | 33%, at most 61 | 19%, at most 57 | 0.69; 22 in all | 58 | None |
| The 16 that survive, from 178 to 230 s | 58%, at most 73 | 13%, at most 48 | 1.5 | 84 | None |
| 24 replicas of 6 cores | 33%, at most 50 | 11%, at most 62 | 0.96; 23 in all | 1 | 86 MB/s, 32% busy |
| The 16 that survive | 36%, at most 64 | 8%, at most 60 | 1.3 | Up to 22 | 105 MB/s |
| 6 coordinators of 4 cores | 26% | 18%, at most 56 | 0.56; 3.4 in all | 1 | |
| 8 generators of 6 cores | 28% | 25%, at most 64 | 1.0 | 29 | None |

The generators' own lag reached 0.6 s. The largest node had 2.2 GB of resident memory, and the largest replica 1.7.

### 256 nodes, again

19 M points/s from 120,000 keyed streams of 600 unequal collectors and 40,000 without keys, for 6 minutes, with BBR and the build of the second run above. 6.9 G points were acknowledged, and the read-back found none lost or wrong.
Three generators timed out in the last check of their stale requests. No site became the standby, so the lost one had a third of the ranges.

| Event | Worst stall, s | Goal |
| --- | --- | --- |
| No fault. 28 healthy nodes were sealed in the first minute | 2.8 | |
| A host; two hosts, a replica and a coordinator | 3.1; 2.5 | 0.5 |
| No fault, with further healthy nodes sealed | 4.5 | |
| A site; then a replica restarts; then a host | 7.2; 3.6; 8.8 | 1 |
| All servers but the stores lose power, and start 12 s later | **49** | 15 |

After that start, the coordinators were ready in 6 s, and most replicas in 7. One replica took 24 s, and the seals of its group waited for it. No node flushed until about 48 s after the start.
The second empty store was synchronized about 30 s after the nodes had started. The replica on one slow machine freed a released journal only after 476 s.

### What stands in the way

The cluster now keeps up without a fault, and a backlog drains. **The goals of 0.3 s without a fault and of 1 s through the loss of a site are missed,** and so are those for 256 nodes.

1. **While a site is lost, a group is as slow as its slowest replica,** and that one also serves replays. Nothing moves load or replays away from a slow group.
2. **The journal holds less than a minute,** and replays take longer. A run with the quota of [Sizing](../../docs/sizing.md#journal-disk) needs larger disks.
3. **Healthy nodes are sealed** on machines that lose half of their CPU time, and each seal or handoff stalls its ranges for 0.5 s or more.
4. **An idle cluster puts all ranges into one site,** and needs two minutes under load to undo that.
5. **After a start of all servers,** seals wait for the slowest replica, and flushes for all seals.

## After the changes for slow groups and for a start of all servers

The questions, which were written before the machines were started:

1. Does `grid-sites` still stall for 30 s when a site is lost and further faults follow? The cause of that stall was only inferred, and needs machines that lose unequal shares of their CPU time.
2. How long does a start of all servers stall 256 nodes with 65,536 ranges? On one host, that many nodes saturate the cores.

The smallest cluster that answers them is that of the last run, because smaller object stores were saturated.

All four runs had `4d6fb8d5` and `cubic`, and were read back without a lost, doubled or wrong point. Other tenants took 3 to 16% of the CPU time, and up to 62% of one host, which is less than in the runs above.
No machine was frozen before its loss, so the stalls include the 0.5 to 2 s that a partition took to apply.

### Three runs of `grid-sites`

| Seed | Store | Faults | Worst stall: before; during the loss; after the return |
| --- | --- | --- | --- |
| 7101 | SeaweedFS placed the volumes | All | 0.9 s; 8.4 s; **136 s** |
| 7102, for 4 minutes | The same | Only the site | 0.4 s; 1.3 s; 1.5 s |
| 7104 | Three volumes on each server | All | 0.5 s; **3.5 s**; 1.6 s |

In the first, three of the ten volume servers of a store were saturated at one sample, and one filled its disk. The site's journals were released only after up to 180 s.
A range that replays cannot flush, so one large range pinned all segments of its new owner, up to 1.3 GiB. The groups reached 80% of their quota 20 to 50 s after the site's return, and [shed their nodes](overloaded-groups.md).
That added replays, until half of the nodes had no range and the others 3 to 8 M points/s. The backlog drained 220 s after the return.

The first guess was the size of a replay's steps, or the pauses of the admission controller. The second run sampled the stacks of 16 nodes every 2 s to test that.
From 20 s after the loss on, a replay waited for an upload in about half of the samples, for a processor slot in about 30%, and for the journal in about 10%.
With even volumes, the third run's replays waited for an upload in 12% of the samples of the first 20 s, and had almost ended then. One run each does not separate the store from chance.

The third run, with 57.8 G points. Times are in seconds.

| Phase | Limit | 50% | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A write without a fault | One commit: 0.01 to 0.07 | 0.020 | 0.033 | 0.52 | 12 healthy nodes were sealed in the first 3 minutes, and 4 in the last 6 |
| Site: its 32 journals are sealed, after the decision | About 0.1 | 0.2 | 0.7 | | The etcd leader was in that site |
| A write in the 10 s after the loss | About 0.5 | 0.077 | 0.156 | 3.5 | One host fell behind until it was sealed at 10 s. The same host did so in the first run |
| A write during the further faults | The round trips: 0.05 | 0.083 to 0.101 | 0.17 | 1.9 | |
| Site: its journals are released | Not in the stall | 19 | 38 | 64 | In the first 20 s, replays waited for the journal in 43% of the samples, and for a processor slot in 39% |
| A write in the 10 s after the return | One commit | 0.049 | 0.110 | 1.6 | Five more nodes were sealed |
| The returned store is synchronized, with 11 GiB | 56 at `--store-copy-rate` | | | 170 | The comparison of the ranges |

| Each machine of the surviving site | Busy, with its tunnel: before; during the loss | Taken by other tenants | Sent, MB/s |
| --- | --- | --- | --- |
| 16 hosts of 4 cores | 36%; 53%, at most 77 | 5%, at most 21 | 64; 83 |
| 8 replicas of 6 cores | 34%; 26%, and 5 to 8% waiting for the disk | 7%, at most 41 | 1; 9 |
| 10 volume servers of 2 cores | 22%; 26%, at most 35. In the first run, one averaged 72% | 2% | 10; 20 |
| 8 S3 gateways of 4 cores | 20%; 27% | 4% | 43; 59 |

### 256 nodes

Seed 7103, with 8 nodes on each host of 4 cores. The lost site had half of the nodes. Writes stalled for 2.1 s without a fault, 3.6 s for a host, 9.2 s for the site, and 49 s when all servers were without power for 14 s.

| After the start of all servers, s | 50% | 90% | Last |
| --- | --- | --- | --- |
| Replicas have read their disks | 1.1 | 1.3 | 4.3 |
| Nodes are ready | 5.5 | 6.3 | 7.0 |
| The former journals are being sealed | 7.7 | 10.9 | |
| **327 healthy nodes are sealed** | 11 | 24 | 30 |
| Nodes have confirmed the object store | 36.4 | 36.7 | 37.0 |

The replicas no longer delay the seals, but the stall is unchanged. The backlog saturated hosts whose pauses were not yet known, and the first plans gave up to 64,690 ranges to the few nodes that had opened a journal.
One release took 125 s to be reclaimed. After the loss of the site, the config store answered nothing for 6 s, directly after a plan of 37,919 ranges; the cause is unknown.

### Both again, at `e09d1642`

The question: do the suspended suspicions, and the end of the shedding of full groups, hold at full size? The machines were new, and some replicas lost over half of their CPU time. [Benchmarks](../../docs/benchmarks.md#larger-loads) has the stalls.
`grid-sites`, seed 7106, stalled for at most 2.1 s, and was read back without an error. The 256 nodes, seed 7105, [did not recover from their start](../bugs/cluster/false-seals-after-a-start-of-all-servers.md#the-fix-failed-at-full-size).

### What stands in the way now

1. **Healthy nodes are sealed,** and each seal stalls its ranges for 0.2 s or more. With 256 nodes, the seals can sustain each other.
2. **A slow host takes 10 s to be recognized** while a site is lost.
3. **A saturated object store has no slack for replays,** and a range that replays pins the journal of its owner.
4. **The config store pauses under plans of tens of thousands of ranges.**

## After the fixes for the chain of false seals

The questions, which were written before the machines were started:

1. Do 256 nodes with 65,536 ranges now recover from a start of all servers, and within 30 s? On one host, that many nodes saturate the cores before any fault.
2. Does `grid-sites` keep its stalls with those fixes?

The cluster is that of the last runs, because the chain appeared only at that size.

### 256 nodes at `cd46bb20`

Seed 7201, with 5.8 G points. All eight generators read back without a lost, doubled or wrong point. Writes stalled for 1.0 s without a fault, 3.7 s for a host, 13.3 s for a site, and **38.5 s** when all servers were without power.
That outage was longer than in the earlier runs: 20 s from the first loss of power to the last start. One release took 178 s to be reclaimed.

| After the start of all servers, s | 50% | 90% | Last |
| --- | --- | --- | --- |
| Nodes are ready | 4.7 | 5.5 | 7.3 |
| The former journals are sealed, by each coordinator | 8.3 | 9.4 | |
| Their ranges are reassigned | | | 10.8 |
| The writes of the outage are acknowledged | 11 to 12 | 14 to 20 | 23 |
| Nodes have confirmed the object store | 26.5 | 27.2 | 29.7 |

After the loss of the site, the last plan came 1.6 s after the first seal. A surviving host then had at most 5% of idle time for 10 s, with 38% in the kernel and 14% taken by other tenants.
The generators, with 76 clients each, sent up to 7.3 s late, which the stalls include. 44 healthy nodes of 8 hosts were sealed. The dialing side abandoned about 4,500 TLS handshakes then, and 14,000 after the start.

### Both again, at `ba33e12e`

The machines were new. This build also [reads less from etcd](../bugs/cluster/each-seal-raises-the-cost-of-the-next.md) in a series of seals, returns their ranges to restarted nodes, and replays several slices in one step.
One run of each does not separate those changes, nor them from the machines. Both runs were read back without a lost, doubled or wrong point.

The 256 nodes had the same seed and faults. Writes stalled for 2.5 s without a fault, 1.3 s for a host, 5.1 s for the site, and **37.1 s** for the outage of 20 s.
After the loss of the site, 3 healthy nodes were sealed instead of 44. After the start, none was for 70 s. One coordinator answered only 6.6 s after the start, and the others must wait for all.
The seals then took 1.4 s instead of over 3 s, and six plans sufficed. The writes of the outage were acknowledged by 23.5 s, and the backlog ended at 30 s.

`grid-sites`, seed 7202, had 57.8 G points. Times are in seconds. The percentiles of writes are medians over the intervals of 100 ms.

| Phase | Limit | 50% | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A write before the faults | One commit: 0.01 to 0.07 | 0.039 | 0.066 | 1.09 | Not isolated. No node was sealed, and one host lost 48% of its CPU time |
| A write in the 10 s after the loss of the site | About 0.5 | 0.090 | 0.134 | 1.71 | The takeovers. The partition itself takes over 1 s to apply |
| A write while a replica and a coordinator restart | The round trips: 0.05 | 0.088 | 0.138 | 2.80 | Every commit of its group needs the restarted replica |
| A write after the loss of a host | About 0.5 | 0.074 | 0.111 | 1.86 | Its detection and takeover |
| Site: its 32 journals are released | Not in the stall | 26 | 36 | 41 | |
| A write while the site returns | One commit | 0.065 | 0.096 | 1.15 | |
| A write in the last 200 s | One commit | 0.039 | 0.066 | 1.69 | Two healthy nodes were sealed; six in the whole load |

| Each machine of the surviving site | Busy, with its tunnel: before; during the loss | Taken by other tenants |
| --- | --- | --- |
| 16 hosts of 4 cores | 33%; 54%, at most 64 | 13%, at most 48 |
| 8 replicas of 6 cores | 31%; 30%, and 6 to 8% waiting for the disk | 15%, at most 49 |

The journals gave up their second copy 8 s after the loss. The returned store was synchronized after 183 s.

### What stands in the way at that commit

1. **Pauses of single machines.** Without a fault, the slowest write took 0.2 to 1.7 s in each 10 s, although the hosts were a third busy. A takeover under this load costs about as much.
2. **With a site lost, a group of six has no spare member,** so a restart of a replica is a stall.
3. **With 256 nodes, a backlog saturates the hosts and the generators.** Over a third of a host's time is then in the kernel and the tunnel.
