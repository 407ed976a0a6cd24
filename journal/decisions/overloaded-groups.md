# An overloaded journal group sheds whole nodes

**Problem.** While a site is lost, every commit of a group of six needs all four surviving replicas. In `grid-sites`, one of those lost 58% of its CPU time, and its group fell behind by 30 s while three others had room.
The failure detector compares a node only with its group, and placement weighed only the nodes.

`slow-group` shows the same with three groups of three: one replica is down, and the link of another carries about two thirds of what its group needs.

## Options

| Design | Verdict |
| --- | --- |
| Move nodes to another group | Not built. That is a drain, a new journal and a rebalancing, so each range moves twice, and the groups are later evened out again |
| Move some ranges of every node | Not built. To serve the replay of any range, a replica rewrites all segments of that journal |
| Empty a few nodes, and keep the group out of placement for a time | Kept. It needs no new call, and works with nodes of release 0.5.0, except that those report no backlog and no utilization |

The cost is that the emptied nodes are idle for a minute, or longer after repetitions, and that their journals are replayed.

## Wrong guesses

- The first signal was the age of arriving frames alone. At a low rate, flow control admits the whole backlog, so the frames stayed fresh while commits waited for 7 s. The age now includes the commit lag.
- It also required a median commit lag of 100 ms in every observation. On a link that drops packets, one node takes most of the deficit: it was 6 s behind while the median varied from 50 to 200 ms. The lag is now averaged, and the worst node decides.
- Each target first had to reach a majority of the slow group within a second, as in rebalancing. That majority includes the slow replica, so every move was omitted. A replay needs only one replica.
- The detector sealed the nodes with the smallest shares of the slow replica. Such a seal copies a tail of seconds to that replica, from three coordinators at once, and took 6 to 12 s. With shedding and those seals, writes stalled for 15 and 18 s, which was worse than without either. A congested group now gets 10 s for its commits.

## Results

Real processes on four cores, alternately, with all points read back. Each figure is the worst write stall of a fault of 30 s.

| | Before, s | After, s | After the first 10 s |
| --- | --- | --- | --- |
| `slow-group`, three runs | 13.3; 16.0; 27.5, growing until the fault ended | 3.9; 2.9; 6.1 | At most 0.11 |
| The simulation, a replica with 60% of the needed bandwidth | 7.5 to 12.7 without shedding (3 seeds) | 2.6 to 7.1, and over 5 in two of 12 seeds | At most 0.21 in the last 15 s |

What remains is the 2 s of evidence, the time until the backlog reaches 500 ms, and a handoff, whose commit waits in the same queue.

## A full quota no longer sheds

Commit 7140c7b5 also shed 60% of a group that had used 85% of its quota for 2 s. In the simulation, where one group had a small quota, that lowered the stall from 39 s to 1.7 to 4.0 s.

In `grid-sites` on 108 machines, the stall during the outage fell from 30 to 8 s, but **writes fell behind by 136 s after the return of the site**, against 1.8 s before. The object store was at its limit, and slow replays and retained flushes filled all groups.
The first group to reach 85% shed nine nodes. A range that replays cannot flush, so each moved one held the whole journal of its new owner, and two more groups filled and shed in turn. The run does not show how much of that stall the store alone would have caused. With an evenly loaded store, the same build stalled for 3.5 s.

A quota is full because flushes or replays are slow, and a move adds to both, so that rule is removed. From the same run:

| Observation | Change |
| --- | --- |
| The targets filled | They must be below 70% of their quota instead of 80%. Ranges that still replay stay, and a node above 70% flushes before a handoff even if it is behind |
| Stalled nodes accepted a third to two thirds of their load, and placement weighs the accepted rates | The rates of a node that is behind do not fall |
| A coordinator sealed two nodes for commits of 214 and 490 ms, 2 s after its restart, when its sustained rates were still zero | It uses the peak rates, and assumes a backlog on every node |

A later attempt removed every pause between flushes and the host's queue. The stall of the simulated group with a small quota fell only from 28.7 to 28.4 s, because its quota lasts for less than one flush.
Shedding only to groups that are almost empty was not built. With equal quotas, one group is that much fuller only if its replays are slow, and a move takes those along.

## Replays on the slow replica

Rewrites for readers had up to two thirds of the processors, and no admission. They now take half of a processor while the replica's own round trips are 100 ms late.
The admission controller was not used: it reacts to late timers, which every replica of a busy host has, and replays that are slow everywhere cause spills.

Five nodes wrote 1.9 M points/s to a group with one replica down and another on a quarter of a core. A node with 700 MB of records without segment files was killed. Two runs each:

| | Worst stall, ms | p99, ms | Replay, s |
| --- | --- | --- | --- |
| Unpaced | 316; 410 | 232; 302 | 7.6; 9.2 |
| Paced | 258; 229 | 156; 148 | 9.4; 8.5 |

That replica was not near its limit, so this shows only the direction.
