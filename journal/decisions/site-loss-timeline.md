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

## What remains

With 64 nodes, the quorum check no longer costs anything, but the stall has hardly fallen. The seals of 32 journals end over 300 ms, so each coordinator still makes two plans.
The first commit ends 300 ms after the election, against 100 ms with 8 nodes. All four coordinators send their own transaction for up to 16,384 ranges, and seals that
take 250 ms add their marks. Letting the coordinator beside etcd's leader go first is the next step.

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
