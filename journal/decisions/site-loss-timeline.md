# The timeline of a lost site

## Problem

`fleet-sites` stalled for 1.2 to 1.5 s when the site with the ranges and etcd's leader lost its power. The surviving sites are 40 ms apart, so each step in series costs that much.
Temporary log lines in the generator and all servers gave the time of each step. The table has the first and the last occurrence, in ms after the first write that stalled.

Each column is one run with 64 nodes on a 32-core host, whose emulated links were up to 30 ms late. The first two had a shortened schedule, and were not read back.
The first already had the new campaigns.

| Step | Seal after the election | All changes | All changes, whole workload |
| --- | --- | --- | --- |
| Decision to seal | 132 to 166 | 152 to 186 | 140 to 173 |
| New leader | 266 to 287 | 305 to 326 | 332 to 366 |
| Quorum checked | 373 to 463 | 152 to 186 | 140 to 174 |
| Sealed | 499 to 636 | 292 to 618 | 265 to 636 |
| Committed | 645 to 928 | 610 to 865 | 675 to 938 |
| Routes | 655 to 879 | 653 to 851 | 698 to 884 |
| Worst stall | 1,239 | 1,060 | 1,256 |

With 8 nodes on 5 cores, the same fault stalled for 609 and 631 ms: a leader after 250 ms, and the routes after 350 ms.

## Changes

| Term | Cause | Change |
| --- | --- | --- |
| Agreement | A follower dialed the others once it suspected the leader, and then made two requests in series for each poll | Each member keeps a connection to every voter, and its polls overlap |
| Campaigns | They were 50 ms apart, less than an election between sites takes, so the second deposed the winner. Dead members had turns too | A member that has voted does not campaign, a turn includes half a round trip, and members that answer no ping have none |
| Elections without a fault | A read waits for the preceding one, so it takes up to twice the normal time. That time also came from the previous leader | The allowance is twice this term's normal read, within what the pings explain |
| Distant leader | A commit took 100 to 200 ms with the leader in the witness, and 25 ms elsewhere | The transfer from a slow disk counts the distance to a majority too |
| Quorum check | A seal waited for a linearizable read, which ends two round trips after an election | A ping of a majority of the voters suffices. It starts when a node is half silent |
| Several commits | Seals that copy a tail end one round trip later, which was just after the 60 ms for which the others waited. Each further commit took 160 ms | They wait for their own duration too |
| Marks | Each request of a backlog waited for the commit of the previous one | It waits only if the session has already journaled that number or a higher one |
| Marks | A third of the reads went to the dead replica, and waited 40 ms for the hedge | A replica that is silent for the node's own journal is asked last |
| Backlog | A standby's window admits 64 KiB for each producer and commit | Resent writes get eight times that. With 16 nodes, the time from the routes to the last acknowledgement was 496 ms, and 314 ms with a larger allowance (one run each, saturated cores) |
| Routes | After the loss of a site, a client kept watching its nodes, and only one that ran. When that one's host failed too, the routes took 1.2 s, and the stall was 1,599 ms | Nodes also announce that only one site remains. This was not measured again |

The changes were measured together, except where a row has figures.

## What failed

- **Asking etcd's endpoints for their status** in place of the read (d13425a3). It passed its tests and never took effect, because a coordinator with an embedded member has only that endpoint.
- **Waiting for silent predecessors from the time of each member's own suspicion.** Those times differ by 80 ms between sites, which undid the order of the campaigns. Three members campaigned. The pings now start at half of the timeout.
- **Requests that start at 8 KiB and double,** so that the oldest writes need not wait for TCP's window. The time after the routes was 222 and 289 ms, against 253 and 268 ms (8 nodes). It was not kept.
- **A continuous rise of the limit on a node's ranges** after a mass failure gave the first node everything within half a second. One step of a quarter after 250 ms covers a few nodes that stay down.

## Not built

- **Keeping the leader out of the site with the ranges.** The election now ends before the seals do, so it would gain little, and the loss of a rack needs a fast election anyway.
- **A shorter limit on silence.** A pause is detected after 120 ms, and its takeover needs 35 ms more. A limit that follows the recent pauses would seal a healthy node at the first one after a calm period.

## 64 nodes

The least time is about 400 ms: detection 160, the seal and its tail 80, the commit 40 to 60, the routes and new connections 40, and the backlog 50.
One traced run on the 32-core host stalled for 990 ms, without an election. Another ran `grid-sites` on separate machines.

| Step | First, median and last, ms after the first stalled write | Cause of the excess |
| --- | --- | --- |
| Decision | 133, 144, 178 | |
| Sealed | 249, 314, 568 | Handshakes, the decoding of 32 open segments, and marks |
| Plans | 371, 505, 614 | Each took up to 70 ms, and its encoding 20 more |
| Routes | 520, 623, 647 | |
| Resent writes journaled | 576, 705, 891 | Each duplicate waited for a commit |
| Acknowledged | 643, 778, 990 | |

| Cause | Change | Its own gain |
| --- | --- | --- |
| Each seal dialed each replica: 768 connections, with TLS two more round trips | Coordinators keep idle connections | In later traces the first replies took 53 ms, against 73. The hosts differed |
| A replica decoded the open segments at the seal. Marks took 12 to 25 ms for one paused node | It decodes them while they grow, which is the same work | Not measured |
| After 250 ms, a mark made every coordinator repeat a seal. On machines, each received 55 MB of tails | 20 ms more for each other running seal | Not measured |
| Planning, encoding and applying 16,384 transfers allocated for each range | They share guards, records and slices | `BenchmarkSiteTakeover`, one run each on a busy host: 44, 56 and 21 ms became 21, 10 and 10 |
| A leader in the witness delivered the event first, so a node read its roots there: 51 ms against 9 | A closer member reads too | Not measured |
| A duplicate, and a new session, waited for the commits of all producers | The rest of the backlog is journaled at once | Not measured. Each wait was 7 ms in `fleet-crash`, and 70 ms between sites |
| A site with 19 of a group's 29 nodes was its own median, and waited for the replicas' timeout of 500 ms | The other sites are the reference | A unit test seals it within 110 ms of overdue time |
| Reads of marks shared 32 tokens with queries, which hold them during rewrites | They have their own | Not measured. It was found by reading the code |

**The sum of these changes is unmeasured.** In the five later runs, old and new, the host withheld 23 to 43% of the processor time, and writes took from 0.5 s to several seconds before any fault.
The only one that was read back stalled for 1,460 ms. It had nothing lost, and its 32 seals still took 130 to 490 ms.

Letting one coordinator commit first was the earlier guess, and was not built. The failed transactions of the others delayed nothing that the trace shows.
One HTTP/2 connection for the seals was rejected without a measurement: tails of many megabytes would share one congestion window.

## What remains

- Every coordinator receives every tail from every replica. Dividing the journals among the coordinators would need their liveness, and plans that do not conflict.
- With `grid` on machines, the backlog reached the nodes within a second of the routes, and then waited for replicas that rewrites had saturated.
- The loss of a rack on machines stalled for 1.4 to 3.7 s in four cases, after its routes. In the worst, one replica sent 47 to 85 MB/s of replays to 40 nodes, and three nodes refused ranges, as they do after 3 s without marks.
  At 2 MB/s for each connection, six responses of 1 MiB hold back a read of marks for 3 s. Marks therefore have their own connection now. That cause is inferred.
  On one host, proxies limited the responses on each connection to 1 MB/s, and a second node was killed 5 s into the replay of the first. With one connection, writes stalled for 15 and 30 s. With two, they stalled for 0.19 and 0.14 s.
- In `fleet-crash`, the decision took 1 ms, the commit ended at 10, the marks at 23, and the last resent write at 42. A pause is detected after 127 ms, so a stall of 100 ms needs a shorter limit on silence.

These figures precede the changes of the previous section.

| Other faults, 64 nodes, one run each | Stall, ms | Longest terms |
| --- | --- | --- |
| A host after that site, read back | 595 | Detection 237, seal 130, commit 85, backlog 140 |
| A replica's restart after that site, read back | 1,283 | The replica is ready after 1,116 |
| `fleet-crash --duration 12s`, read back | 44 | The routes arrive after 13 and the marks after 26. The worst write ended 355 after the kill, during the replay |
| A paused node | 157 | Detection 120 |
| A rack of 20 nodes with etcd's leader is cut off | 262 | Detection 135, marks 60 |
| A host of 4 nodes is killed | 110 | Marks 57 |
| The same with 1,000 keyed TLS collectors, read back | 290 | The routes of 1,000 clients in one process 146, their handshakes 100 |
| All nodes are killed, and 56 start again, with 30 s unflushed | 2,550 after the start | The processes start in 700. Then 22,000 sessions open, and read 12,000 marks |
