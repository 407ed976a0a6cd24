# The cost of the control plane: every server mirrors every range

## Problem

`fleet --nodes 256` used 30 of 32 cores and was not ready after 65 s. With N nodes there are 256 N ranges, and each of N servers
handled every revision in time proportional to the range count. Revisions also grow with N, so a start cost N³. The lag then fed
itself: a node that saw its own journal 2 s late was sealed for not connecting, and joined again.

## What the profiles showed

| Cost | Growth | Change |
| --- | --- | --- |
| Each node renewed a lease to campaign for the garbage collector. A follower forwards a renewal on a new TLS connection, whose handshakes were 15% of one coordinator's samples | N a second | The node with the oldest open journal collects. No node has a lease |
| Each server received each revision from all three members | 3 N for each change | One watch. The others resume when its connection closes, or when it misses a known revision for 100 ms |
| A node read every range record after each revision | N² for each revision | It compares the pointers of two snapshots |
| Each revision copied the range table, 512 KiB of pointers. Go's collector was a third of a node's samples | N² for each revision | After a burst of 8, snapshots are 2 µs apart for each range |
| Each node's HTTP API kept a routing table, copied it at each change, and loaded it again after 300 ms of silence | N² for each revision | The API connects at its first request |
| Each server checked the store's identity by a linearizable read, a round of Raft messages | N a second | A local read of one member after another; a linearizable one only to confirm a suspicion |

A mirror learns of a revision that its member has not delivered from its own commits, from that poll, and from a watch of the
journal keys on every member, which costs nothing until a takeover. Coordinators still watch all members and publish at once.

## Measured

Other work kept the host at a load of 50 to 160, so CPU time is more reliable than latency. This is 64 nodes with 640 points a
second, in cores; two runs of each row, and one of the last.

| Build | Nodes, idle | Coordinators, idle | Nodes and coordinators in the 2 s of a takeover |
| --- | --- | --- | --- |
| Before | 1.56, 1.61 | 0.45, 0.56 | 3.2, 3.3 |
| After, but with three watches and a snapshot for each revision | 0.87, 0.88 | 0.55, 0.57 | 2.5, 2.8 |
| After, but with linearizable polls | 0.80, 0.82 | 0.45, 0.47 | 2.0, 2.1 |
| After | 0.85 | 0.35 | 2.5 |

The first row also predates the event loops of the write path. What remains when idle is heartbeats and their thread wake-ups.

Without leases, scans and redundant watches, 256 nodes were still not ready after 45 s. With shared snapshots and the idle HTTP API
they were ready after 32 and 37 s. `fleet-crash --nodes 256 --duration 8s` then passed its checks: the seal began after 108 ms, the ranges
were reassigned after 497 ms, and released after 1.7 s. Its 246,000 requests a second overload one host, so its write latencies mean nothing.

## One revision for a takeover

A stock etcd allows 128 operations in a transaction, so the 256 ranges of a node moved in three. Timestamps in each process showed the first
arriving 7 to 25 ms after the plan, and the last up to 80 ms after it. Each was a revision for all 70 mirrors, made each client split its queue
and define its layouts again, and competed with the replay that the first had started.

The limit applies to each level of nesting, less the operations of the parent. A request now nests up to 8 transactions, which succeed or fail
separately, as before, and share one revision. Raising `--max-txn-ops` would not have applied to an external etcd.
`fleet-crash --duration 12s`, alternately, with this change alone:

| | Worst write stall, ms | Last range served after, ms | Layouts defined |
| --- | --- | --- | --- |
| Three requests | 110, 111, 148, 98 | 74, 55, 106, 66 | 359 to 460 |
| One request | 92, 78, 90, 65 | 54, 49, 69, 38 | 195 to 199 |

## What still grows

Every flush still reaches every server, at about 1 µs for each range on either side. That is 17 M events in each flush interval at
256 nodes, and flushing all of them at once took 6 to 21 s. [Format version 2](shared-range-keys.md) removes that, and with it the single watch described above.

## Wrong guesses

- Resuming the other watches whenever a revision is 100 ms late would triple the traffic exactly under overload. Only a member that
  delivers nothing counts as silent, and silence resumes the watches once in 2 s on average.
- The leases were expected to be the idle cost of the coordinators. They are only where nodes renew them through a follower.
