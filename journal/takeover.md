# Takeover: no election, no lease, and no replay before writes

## Problem

The stall after a crash is the sum of detection, seal, reassignment, route propagation and backlog. Each step should cost a
few round trips, whatever the size of the journal.

## Decisions

| Step | Floor | Choice | Rejected |
| --- | --- | --- | --- |
| Detect | A TCP reset; 500 ms for silence | The replicas, which hear the node anyway, push each change to the coordinators. Silence is measured on a clock that stops while the replica is paused | An etcd lease: at least a second, and renewed by each election |
| Mark sealing | One etcd commit | All coordinators act at once, with conditional steps | A leader: its own failure would add a lease period |
| Seal | One round trip, one tail copy, one etcd commit | A replica seals in memory, because etcd already holds the fact and a restart reads it. Queued records are simply never acknowledged | A seal record on disk, behind the queue |
| Reassign | One etcd commit | Transactions of up to 128 comparisons, concurrently | |
| Propagate | One watch event, one push | Every server watches all etcd members and takes the first copy of each revision. A client leaves a silent route source after 300 ms | One watch with failover: gRPC's shortest keepalive is 10 s |
| Backlog | One round trip | The client splits its queue again, and the new owner accepts writes before it replays | |

The rejected options were ruled out by these floors, and not built.

Replay flushes into the tree before a query is answered, and keeps no third layer in memory. That makes the read stall one
flush longer, and removes every state in which inherited and new writes share a buffer.

All changes to etcd go through one loop: decide from the mirror, commit conditionally, wait for the mirror, decide again. An
unknown outcome then needs no special case.

## Measured

`fleet-crash` on the 32-core host, which is [saturated](write-path-wakeups.md), three runs, in ms after the kill:

| Marked sealing | End decided | Reassigned | Worst write stall |
| --- | --- | --- | --- |
| 36 to 39 | 47 to 56 | 66 to 104 | 104 to 189 |

A cluster of 4 nodes needs 13, 19, 29 and 44 ms. With a paused node among four killed ones, detection took 555 ms and the stall
949 ms, on a noisy host.

## Wrong guesses

- A killed process does not close its sockets at once. The kernel first unmaps its memory: detection took 226 to 509 ms for
  nodes of 1.4 to 11 GiB. The 500 ms timeout bounds it. Huge pages or a watchdog process could shorten it; neither was built.
- A fixed timeout is unstable under overload. `headroom` on a shared host fenced 25 live nodes, each takeover adding the load
  that caused the next. The timeout now rises with the delays that at least two writers have recovered from in the last 10 s.
- A journal without any verdict counted as a healthy target. A half-partitioned node reopened a journal within milliseconds and
  got its own ranges back, a stall of 2.8 s. Only nodes that a majority hears receive ranges now.
- "An absent key compares equal" let a delayed duplicate of a creation reopen a deleted journal. The
  [simulation](simulation.md) found it.
- An address identified a replica in a seal. A replica that returned with an old disk at the address of a dead one answered for
  both, which counted as replies from all, and acknowledged points were lost. Each request now names its replica.
- Load-based placement did not settle. A moved range has no measured rate for 70 s, so it kept its old one while the others
  fell to zero: 105 handoffs in 3 minutes on an idle cluster. Rebalancing now waits for the measurements, unless a node is empty.
