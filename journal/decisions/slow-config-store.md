# A slow or failed etcd leader

## Problem

A takeover needs one etcd commit. With about 0.25 s for each `fdatasync` of all coordinators, it took 5.6 s. There were four defects:

- A request was abandoned after 200 ms and sent again, and a coordinator sent it to every member after 20 ms.
- A quorum read of 30 ms turned the direct seal into two commits.
- A campaign needs two syncs, but Raft restarted it after 300 to 600 ms.
- The followers probed the leader over HTTP, which passes a slow disk and a stalled Raft connection. One refused connection deposed a leader without a majority.

## Requests

| Option | Result |
| --- | --- |
| Abandon and retry, with a growing timeout | No attempt finishes until the timeout exceeds the commit, and each lengthens the queue. |
| Hedge after twice the last latency | After a slow period, the next silent member costs that old latency. Not built. |
| Hedge after 20 ms without cancelling, and send a duplicate only after a linearizable read | Chosen. The read waits for the same sync or election as the commit, and writes nothing. |

## Elections

Each follower makes a linearizable read every 20 ms. It suspects the leader after 100 ms, unless eight syncs of its own disk take longer. A majority of suspicions starts one
campaign. A member without a leader starts pre-votes at intervals that follow its disk, which replaced the campaigns with forged terms. Raft's own timeout is 2 s.

## Measurements

The time from `SIGKILL` of one of three nodes until a write to all ranges is acknowledged, on one shared host without other load on the cluster. `strace` delays the syncs.

| Fault, three runs each | Before, ms | After, ms | Raft proposals |
| --- | --- | --- | --- |
| The leader's syncs take 250 ms | 270 to 275 | 141 to 143 | 26, then 9 |
| All syncs take 250 ms | 527 to 544 | 294 to 540 | 14, then 4 |
| The leader is paused | 133 to 166 | 121 to 142 | 8, then 6 |
| The leader is killed | 40 to 64 | 40 to 48 | 9, then 6 |

An idle cluster does not reproduce the 5.6 s. It shows that a takeover costs two syncs, with a third of the proposals.

## gRPC with TLS

With TLS, etcd serves gRPC through `net/http` unless its HTTP endpoints have a listener of their own. They now get one on loopback, and the members exchange
suspicions and disk latencies by gRPC. One event of 30 KB to 64 watchers, each of which then reads 20 keys of 15 KB, took 411 to 437 ms of a member's CPU time
before and 176 to 187 ms after, in three alternating runs on two processors.

## Commits of the database

On separate machines with 10 disk operations a second, a takeover took 6.9 s. The logs and etcd's source suggest two causes.

- etcd commits its database 100 ms after any write. That takes two further syncs, and blocks reads and applies. Only the log is needed for durability, so we tried an interval of 10 s.
- The leader transferred its role, which drops proposals, because the median of a peer's syncs did not yet show that its disk was as slow. A peer now answers with a new sync.

A host of 2 nodes failed among 12 on one host, with that limit on all coordinators. Three episodes each stalled for 574 to 1,335 ms before,
676 to 946 ms with the first change, and 603 to 989 ms with both. A sync needs fewer operations there, so this did not reproduce the 6.9 s.

The longer interval was withdrawn. etcd checks its quota against the committed size, so a burst of 10 MiB passed a quota of 4 MiB, which a test found.
The second change remains, and was not measured alone.

## Wrong guesses

- We expected the requests alone to explain the 5.6 s. With syncs of 600 ms and Raft's timeout still at 300 ms, 2 of 39 runs had no working etcd for the whole 20 s.
- With a factor of four syncs, and campaigns spaced by the median of the last 2.5 s, 1 of 7 runs with syncs of 250 ms held a needless election, which cost 4.3 s.
  With eight, and a new sync before each wait, none of 36 runs had an election.

A leader that answers within 100 ms keeps its role, so a takeover can wait twice that long for it. The sockets of the members keep the system's minimum retransmission timeout.
