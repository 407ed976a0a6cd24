# One key for a transfer or a flush, and one transaction for a takeover

## Problem

With one etcd key for each range, the takeover of a host wrote 1,024 keys, after two other commits, and 70 mirrors received all of them.
Every flush also reached every server, so that traffic [grew with the square of the node count](control-plane-cost.md).

## Layouts

Only the last one was built. The sizes of the others are arithmetic, for a host of 4 nodes with 256 ranges each.

| Layout | Reason against it |
| --- | --- |
| One key for each owner, with its whole records | A takeover rewrites 48 keys of 20 KB, and conflicts with their flushes |
| One key for each source and target, with separate routes | 96 keys, and a node needs two watches that have no common order |
| The transfer carries the roots | 80 KB to every node, which is 21 MB at 256 nodes |
| Roots in a manifest object | A takeover waits for the object store, and checkpoints and the collector must follow manifests |
| **Immutable transfer and root keys, where the newest entry of a range wins** | A new owner needs one read, and superseded keys need a compaction |

A transfer of 256 ranges has about 1 KB. The keys of version 1 are the lowest layer, so no migration exists that could be interrupted, and checkpoints
and restores keep their format. Replicas still receive every flush, so each of their checkpoints stays complete and a restore merges nothing.

The events became so small that every mirror watches all three members. That removed the failover between watches, with its 100 ms timeout.

## Models

`test/modelcheck` was written first. Neither model violates an invariant, and each of their 12 seeded defects is found.

| Model | Bounds | States |
| --- | --- | --- |
| Ownership | 3 nodes, 2 ranges, one request that commits late and repeatedly, 3 commits | 263,394 |
| The same with `-commits 4`, 66 s | | 7,019,346 |
| Direct seal | 3 replicas, 2 sealers, 2 restarts, 1 record | 344,132 |

## Each change alone

`fleet` on an otherwise idle 32-core host, with 8 single kills and 2 host kills in each of three runs. The four new variants alternated from
kill to kill. The figures are the ms from SIGKILL until the median successor serves its ranges, for each run. The floor is about 6 ms:
detection, two round trips, a commit and a read.

| Variant, each including the previous ones | One node | Host of 4 nodes |
| --- | --- | --- |
| One key for each range (0c3a685) | 49, 52, 50 | 128, 108, 114 |
| Transfer and root keys | 36, 34, 36 | |
| No copy of a tail that a majority holds | 34, 34, 41 | |
| The end commits with the transfer | 25, 20, 27 | |
| No mark | 19, 17, 22 | 28, 26, 29 |

The worst write stall of those runs fell from 330, 210 and 254 ms to 138, 185 and 123 ms. That includes changes of the client between the two commits.
Omitting the tail saves a round trip, which is within the noise here. Hedged transactions and separate successors for each failed node were not timed alone.

For one node, detection now takes about 1.5 ms, the quorum check 1.5, the seal 1.5, the plan 2.5, the commit and its event 6, and the read of the roots 5.
The last layout is bound about 20 ms later.

## The replay now sets the worst stall

With a full flush interval unflushed, the worst write usually completed after the replay had begun, and moved with its start. Three runs:

| Start of the replay | One node, 6 kills, ms | Host, 3 kills, ms |
| --- | --- | --- |
| After 40 ms, kept | 49 to 87 | 163 to 222 |
| After 240 ms | 42 to 64 | 148 to 236 |
| Also the replicas' rewrites 150 ms later | 49 to 68 | 173 to 199 |

## After all nodes restart

`fleet-restart --duration 24s` first stalled 44 s after the nodes' start, and its generator ran out of descriptors. By their timers, each of the 200 clients dialed
all 64 dead nodes five times a second, and probed them through each other. Letting the links take turns was not enough: on a shared host the
stall was over 150 s, with half of the generator's time in dials. A process that lacks CPU time finds every dial and every owner late, and hedges all of them.

With process-wide limits on hedged dials and probes too, the stall was 6.5 s, in one run. The ranges had owners 1 s after the start. The generator, which opens
11,200 connections in one process, lagged by 2.5 s. The nodes that return first also receive the ranges of the later ones, so a round of handoffs follows.
A quarter of the workload on 8 cores stalled 0.83 s.

## Wrong guesses

- Sealing the replicas while the mark commits looked free. A replica that restarts between the two forgets the seal, and can acknowledge a record past the end.
  A guard on the replicas' keys prevents that, and makes the mark unnecessary. A suspicion keeps its mark, so that its budget is stored before a running node is stopped.
- A fallback to the mark after 30 ms, for each journal by itself, was too early when 64 nodes failed: the journals were sealed 320 times instead of 192.
  One quorum check for all, and 250 ms for the seals, still gave 302, but the last seal ended after 206 ms instead of 313, in one run each.
