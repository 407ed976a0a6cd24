# Takeover: no election, no lease, and no replay before writes

## Problem

The stall after a crash is the sum of detection, seal, reassignment, route propagation and backlog. Each step should cost a
few round trips, whatever the size of the journal.

## Decisions

| Step | Floor | Choice | Rejected |
| --- | --- | --- | --- |
| Detect | A TCP close, which [need not wait](exit-detection.md) for the end of the process; 500 ms for silence | The replicas, which hear the node anyway, push each change to the coordinators. Silence is measured on a clock that stops while the replica is paused | An etcd lease: at least a second, and renewed by each election |
| Mark sealing | One etcd commit | All coordinators act at once, with conditional steps | A leader: its own failure would add a lease period |
| Seal | One round trip, one tail copy, one etcd commit | A replica seals in memory, because etcd already holds the fact and a restart reads it. Queued records are simply never acknowledged | A seal record on disk, behind the queue |
| Reassign | One etcd commit | Transactions of up to 128 comparisons, concurrently | |
| Propagate | One watch event, one push | A server watches one etcd member, and [the others when it is silent](control-plane-cost.md). A client watches two nodes, and leaves a silent one after 300 ms | Failover by keepalive: gRPC's shortest is 10 s |
| Backlog | One round trip | The client splits its queue again, and the new owner accepts writes before it replays | |

The rejected options were ruled out by these floors, and not built. The three commits later [became one](shared-range-keys.md).

Replay flushes into the tree, and keeps no third layer in memory. That removes every state in which inherited and new writes share
a buffer. Queries first waited for it, and now [read the pending slices](reads-during-replay.md).

All changes to etcd go through one loop: decide from the mirror, commit conditionally, wait for the mirror, decide again. An
unknown outcome then needs no special case.

## Measured

`fleet-crash` on the 32-core host, which is [saturated](write-path-wakeups.md), in ms after the kill. The floors are estimates: 1 ms for an etcd
commit, and 30 µs for each key that etcd applies, from its profile. The earlier runs had the host alone, and the later ones shared it.
[Benchmarks](../../docs/benchmarks.md) has the figures of an idle host.

| | Marked sealing | End decided | Reassigned | Worst write stall |
| --- | --- | --- | --- | --- |
| Floor | 1 | 3 | 12 | 14 |
| Before presence connections and the [cheaper mirror](control-plane-cost.md), 3 runs | 36 to 39 | 47 to 56 | 66 to 104 | 104 to 189 |
| After, 3 runs of 8 to 10 s | 7 to 16 | 24 to 42 | 48 to 82 | 178 to 215 |

The largest part now follows the reassignment: the replay competes with the backlog and with all other writes for the host, and unaffected
streams wait 90 to 160 ms too. Starting the replay 50 ms later gave stalls of 128 and 211 ms, within the noise, and was not kept.

Less parallel replay does not help the unaffected streams either. On the idle host, their p99 was 50 and 70 ms as it is, 47 and 54 ms with
2 reads and 1 core for each survivor, and 71 ms with 1 read. Their delay starts with the seal, before any replay, so the probable cause is
that all 70 servers and the clients handle the same changes of the cluster state on a host that has no idle cores.

When 16 nodes joined 48, all sources stopped serving their ranges at once, and their handoffs queued in etcd. With at most four at a time,
the worst write took 297, 481 and 517 ms, against 485, 647 and 673 ms, alternately. That is still above a crash of one node.

Before those changes, a cluster of 4 nodes needed 13, 19, 29 and 44 ms. With a paused node among four killed ones, detection took 555 ms and the stall
949 ms, on a noisy host.

## The descriptor table

Samples of the replicas' kernel stacks, taken to explain [another stall](overload.md), also had threads waiting in `expand_files`. Linux
doubles the descriptor table of a process at 64, 128, 256 and so on, and in a process with threads it then waits for an RCU grace period. No
other descriptor beyond the old size can be opened meanwhile. A node has about 40, and a takeover opens connections and files on each survivor. No CPU
profile shows that wait.

Each server now grows the table to 8,192 at start-up. `fleet-crash --duration 8s`, alternately, on a host with 1 to 7% of steal time, with
this change alone:

| | Worst write stall, ms | p99 of unaffected streams, ms |
| --- | --- | --- |
| Before | 148, 174, 214, 166 | 102, 91, 107, 76 |
| After | 132, 137, 109, 134 | 100, 68, 55, 79 |

## Writes before the replay

With [one revision for a takeover](control-plane-cost.md), the delay of the replay that had been lost in the noise became measurable. Four alternating pairs
of `fleet-crash --duration 12s`, with this change alone, on a host whose steal time fell from 13% to under 2%:

| Replay starts | Worst write stall, ms | Of that, after the median range was served | Worst read stall, ms |
| --- | --- | --- | --- |
| At once | 159, 227, 130, 118 | 101, 161, 62, 71 | 241, 422, 261, 222 |
| After 40 ms, kept | 353, 85, 77, 61 | 259, 37, 33, 28 | 599, 233, 281, 188 |

## The client's queue

After a route change, the client decoded and encoded every pending part, with its mutex held. `TestWritesAreAcknowledgedWhileCommitsAreSlow`
once failed for that reason, as far as its log shows: nothing reached the journal for 28 s after a takeover. Beside the other fault tests and
under the race detector, one encoding of its 21 MB took 4.9 s. A part whose streams all move to one destination now keeps its block.

That takeover was not part of the test. Its proxy runs in the test process, which paused for 0.4 to 0.5 s about every 17 s, and not for garbage
collection. The test now runs before the parallel ones. Its review found that it had stopped detecting [resent writes](overload.md), and added a
bound on the journal's size.

## When the etcd leader dies too

etcd waits 300 to 600 ms before an election, and a request that went to the dead leader waited for its own timeout as well. Each
embedded member now keeps an idle connection to the leader. When that closes and the next is refused, it campaigns at once, the
lower member ID first and the other 50 ms later. Its coordinator repeats its requests when the leader changes. A leader that is
silent, or an external etcd, still takes the timeout.

`fleet-replica --scale 0.125 --duration 10s` on a shared host, two runs each, alternately, in ms after the kill:

| | New leader | Reassigned | Worst write stall of the run |
| --- | --- | --- | --- |
| Without the early election and presence connections | 294, 522 | 350, 679 | 372, 705 |
| With them | 55, 80 | 91, 110 | 92, 139 |

On an overloaded host, a test with an election timeout of 5 s once had no leader for 12.6 s. By its logs, the first member won and
stopped campaigning, and the second deposed it before it had received the new leader's entry. The second's retries did nothing, because a
Raft candidate ignores `MsgTimeoutNow`. Now a retry carries a higher term, and a deposed winner campaigns again. With random delays between the
retries, two Raft nodes with 30 or 55 ms of latency still ended without a leader in 11 and 15% of 3,000 runs. The members therefore
alternate, at intervals that double.

## Wrong guesses

- The read stall of `fleet-storm`, 4 s, was the benchmark's own: the replicas were still rewriting the preload at the fault. At a
  quarter of the size, waiting for that before the load changed it from 4.6 s to 0.63 s. A crash just after a real backfill still waits for those rewrites.
- A node that cannot flush was sealed after 10 s, and its ranges could reach another such node and wait again. Pending ranges now leave
  it after 1 s.
- With one route source, a client that watched the killed node learned the new routes only after 300 ms of silence. That is the probable
  cause of a stall of 336 ms with a reassignment after 39 ms. A client now watches two nodes.
- Once the exit is noticed early, the worst stall of `big-journal` is in the replay, and is the disk: an independent `fdatasync` on it
  took 60 to 130 ms instead of under 20. Three reads at a time on each replica, with objects written back in steps of 512 KiB, gave a stall of 146
  against 221 ms but a replay of 3.7 against 2.6 s (1.3 GiB, one run each, shared host). It was not kept. A journal with its own disk avoids the objects' share.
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
