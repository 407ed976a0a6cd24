# Writes outlast the buffers in an outage of the object store

## Problem

All unflushed writes of a node had to fit in `--buffer-limit`. With default flags, an outage of the object store stopped writes after 141 to 151 s, with 6% of the
journal quota used. The quota would have lasted 44 minutes. Yet queries already read inherited slices from the journal, so memory was not needed for correctness.

## Options

**A handoff to the node itself** was the first proposal: the unflushed writes become pending slices in etcd. It was not built, because reading the code showed these costs.

- Each handoff changes the epochs. Producers resend, and subscribers catch up from the object store, which is down.
- A new epoch forgets the marks in memory, and would have to read them from the root, in the same store.
- Each handoff adds a slice to each range: about 28 for the default quota and one node. Bounding them needs a new rule for merging.
- It needs etcd, so it does not help in an outage of the config store.

**A slice that only the node knows** was chosen. A replica serves any closed and committed span of a journal, whether or not etcd lists it. The node therefore discards
its buffers, remembers one sequence number for each range, and appends a slice to its own copy of the range's record. Queries and the replay use that copy unchanged.
A step of that replay is an ordinary flush of a prefix of the epoch. A takeover reads everything after the flushed position anyway.
No stored format and no message between servers changes, so there is nothing for the model checker. New nodes passed the benchmark with replicas and coordinators of 0.4.0.

It needed three exclusions. A replay of spilled writes commits under the flusher's mutex, because maintenance and undos may change the same root.
An undo and a spill exclude each other, because an undo inspects the buffers. A snapshot repeats its flush if that has left out a spilled range.

The cost is that the node's memory is no longer a spare copy of those writes if a majority of the group loses its disks.

## What failed

All runs had 6 nodes, 3 replicas, 3 coordinators and the generator on 4 cores of a busy host, with `store-outage` scaled down. Each figure is one run.

| Step | Finding | Change |
| --- | --- | --- |
| Discard all buffers ("Keep accepting writes when full buffers cannot be flushed") | Every query of recent data read segments without a file: 44% of a replica's time | Keep the newest generation in memory. With buffers of 12 MiB, which hold 4 s, that alone changed nothing. With the default, a generation outlasts the delay of a rewrite |
| | Those reads congested the replica, which paused the rewrites that would have ended them. Writes fell from 1.8 to 0.1 M points/s | A segment is rewritten once its reads have decoded it 8 times. The worst stall in the outage fell from over 10 s to 160 ms |
| Catch-up | Nodes that had caught up flushed without a pause for the space that others held, and at 80% of the quota no flush yielded to writes. Stalls reached 32 s | Flushes that free almost nothing wait 10 s, and a catch-up yields up to 95%. Stalls reached 11 s, beside a compilation |
| | The coordinators counted the outage as a stalled replay, and moved all inherited ranges at its end | The outage restarts those timers |
| | All nodes began steps of 32 MiB in one instant, and two were sealed after 179 ms of silence | Steps grow from 64 KiB, at the lowest share of the processors. No seal in the next three runs |

A wrong guess: the first collapse looked like the cost of the replay's retries. The profile showed that it was queries.

A spill at every full buffer would be simpler than the present rule. But a backfill that is faster than the replay would then fill the journal of all nodes.
So spills continue after an outage only for as long as it has lasted, and [later](../bugs/journal/spills-end-before-a-slow-replay.md) also while the replay gains.

## Result

With 840,000 points/s, a quota of 256 MiB, buffers of 20 MiB and a node killed at 50%, writes continued to 80% of the quota without a refusal.
The catch-up after 90 s took 9.7 s, or 10 times the live rate. The worst stall was 220 ms, and all 87 M points were read back. Two shorter runs reached 5.7 and 5.9 times.

Buffers that hold only a few seconds can spill again before each replay ends. That continues for as long as the outage lasted, with normal latency. An earlier run on 3 cores did so for over 70 s.

## Later tests

Two clusters of real processes had 3 nodes with buffers of 2 MiB, and could not flush for about a minute. Meanwhile they served overwrites, deletions, updates of tags and queries,
while a replica restarted, one node was killed and another was stopped. One also lost a replica's disk. The other had a node, two replicas and the coordinators of 0.4.0.
Queries, a snapshot and undos at the start of the catch-up, and two HTTP subscribers all matched a model. The slowest write took 0.6 s.

`TestScenarioRandomFaultsAfterSpills` once stalled with replay steps of one byte. That did not recur in 80 seeds, nor in 24 that all had such steps, so its cause is unknown.

The time of the first spill in an outage follows the node's first flush, which is at a random time from 30 to 300 s. With 2.4 M points/s and 2 GiB of buffers, it was 176 and 244 s in two runs.
The buffers reach 60% only after about 235 s, so a test of that load must wait longer than that.

Each spill closes a segment. With buffers of 96 KiB for 256 streams, 13 segments used 300 KiB of the quota for 36 KB of writes.

## Related changes

- **Subscriptions.** A read of undecided times blocked a whole session. Applying a late result would need to know which entries were forwarded meanwhile.
  The session instead discards it, and takes its success as the signal to read again.
- **Marks.** Those of `Writer`s expire after a day. An hour broke the promise that a collector's resend is deduplicated after a long outage.
  Producers that stay active still cost one mark for each range.
- **Saturation.** In `saturation`, scaled to 225 collectors and 8 nodes on 4 cores, nothing collapsed, and neither did 0.4.0. Killed nodes were replaced within 0.7 s.
  Live writes had a median of about 0.55 s, and goodput fell to between 15 and 70% of its peak around the kill, with the generator near its own limit.
  Lowering the least window to an eighth while commits are 100 ms late was meant to shed backfills. It gave medians of 0.50 and 0.64 s against 0.58 s, and a false seal in both runs, so it was dropped.
- **Holes instead of copies** in the shared log were not built. The records of many journals share its blocks, so a hole would rarely free one, and copies would remain necessary.
