# The distance of the producers

**Problem.** In `fleet-sites`, the producers are 4 and 10 ms from the two sites with nodes, and a commit takes 6 ms in both. The goal for the median write is 25 ms, and it was 53 on 64 real nodes.

The simulation has exact delays, so it separates the protocol from the host. It ran 64 nodes, with two producers that write to all of them every 8 ms on average. Each row includes those above it.

| Change | Median, ms | Median without the first site, ms | Stall at its loss, ms |
| --- | --- | --- | --- |
| None | 34.4 | 92 | 607 |
| More small requests and records in flight over a distance | 30.7 | 68 | 577 |
| The farther site is the standby, and the record interval counts only nodes that write | 21.5 | 61 | 446 |

The network needs 16 ms in the first two rows, 10 in the third, and 50 without the site. Each stall is from one seed, and the third row also has unrelated commits.

## Two in flight

A client and a node each kept two small messages in flight, so that load makes messages larger. Over a distance, that only adds up to half a round trip on each hop, and a write waits for the worst of 64.
Both limits now grow with the shortest recent latency. A journal within one site is unchanged. Without a site, the message rate now stays at its normal value instead of halving.

## Measuring the distance

| Option | Why not |
| --- | --- |
| The operator names the preferred site | It is simplest, and right from the start. But the default would stay slow, and the setting would not follow the collectors |
| The latency of each write connection | A standby has none. With keys, each site also sees other collectors, so their differing distances would look like a difference between the sites |
| The round trip of each route watch | Readers and the nodes' own clients would outvote the producers, and no watch returns to a site after its outage |
| **Each writing client reports its rate to one node of each site, which takes the round trip from TCP** | Kept |

Both sites thus measure the same clients, and the coordinators use the result only when the sums of the rates agree. The kernel's minimum ignores the load of the processes, so a threshold of 4 ms is usable.
The first version made a site the standby whenever a third, farther one was lost, and moved all of its ranges twice. `TestScenarioUnstableStandbySiteGetsNoRanges` found that.

The cost is one migration of half of the ranges, about a second after the first write. The loss of the preferred site then moves all ranges, and that of the other site none.
At first every report counted at once. A fast import of two seconds then changed the standby for the 75 s of its report, and moved the ranges twice. A later change must now last for 3 minutes, which also bounds the moves that a wrong report can cause.
Ranges do not follow single collectors. With half of them in each site, neither is the standby.

## On real processes

| Nodes, cores | Median before the first fault | Without the site |
| --- | --- | --- |
| 8 nodes and an eighth of the load, on 5 cores, with TLS | 17 ms; 25 before these changes, without TLS | 55 ms |
| 64 nodes on 32 cores | 46, 34 and 34 ms; 53 before | 110 ms; 102 before |

**The goal is missed on the large host.** 23 of its cores are busy, 8 of them with the generator and the emulated links, and each write waits for the slowest of 32 chains of about ten wake-ups.
There, the additional messages without a site gain nothing. Separate machines were not measured.
We suspected the periodic pauses of BBR, which that host uses. With Reno, the median was the same: 34 ms, and 112 to 140 without the site.
