# Measuring random faults

## Problem

Each listed fault had a workload and a rule, and faults outside the list stalled writes for up to 35 s. Finding those by hand does not scale.
The same episodes had to run in the simulation, on one host and on separate machines.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who applies a fault on a machine | A controller that commands agents; a fixed schedule | The schedule. A command would cross the network that the fault cuts, and a flap of 100 ms needs local timing. The cost is that an episode cannot wait for recovery, so the report has the number of owners at each start. |
| Delay and bandwidth between chosen processes | netem, which these kernels lack; a namespace for each process, which changes the fault-free path; address translation by Unix group, which needs connection tracking | The existing TUN links, for the packets that nftables marks. A link's device group is its mark, so a packet passes each link of overlapping faults once. |
| Loss | In the link; in nftables | nftables draws the lost packets, so the others never pass through user space. |
| A subset of the hosts | Each host with probability 1/2; a uniform size | A uniform size, and whole racks in a quarter of the draws. Independent choices would give "3 of 15 hosts" or "exactly the other rack" almost never. |
| A slow disk | Any target; only targets with a disk | Only those. Most hosts have only nodes, so the fault would mostly do nothing. |

## What failed

- Calls were first assigned to episodes by their due times, with a margin of 100 ms. One stall of 4.8 s then counted in two episodes. The midpoint of a call decides now.
- One MinIO server on 8 cores answers about 3,000 reads a second. The read-back of 2 billion points took 5 minutes. Worse, the replay of a rack needs
  seconds of that capacity, so with a rack lost every 12 s, journals were released after 25 to 90 s. Each range then had several pending slices, a
  watch response with transfers grew from 2 to 9 KB to as much as 330 KB for each of 70 watchers, and commits of etcd took 0.7 to 1.2 s. Writes stalled for 2 to 5 s. A cache
  in front of MinIO removes that limit from the benchmark. **The weakness remains for an object store that is as slow.**
- The machines return free memory to their host, and the first access costs up to 6 s for each GiB. Every burst of allocation is therefore slower than on hardware.

## The replay delayed the resent writes of a rack

After the last transfer of a rack's ranges, writes needed another 300 to 870 ms. Slow reads of root keys and a lost route watch were wrong guesses: nodes
applied a transfer within 50 ms, and clients had it within 60 ms. A log of the clients' late links showed that all 44 owners stopped at once, so the replicas were slow.
The replay began 400 ms after the first host's transfer, just when the later hosts' backlog arrived. Its readers made each replica rewrite six
segments at once, on four cores, outside of admission.

One episode each, of a rack that is cut off, on separate machines:

| Variant | Longest write during the replay |
| --- | --- |
| The replay waits 1.5 s longer | 691 ms |
| Also, rewrites for readers are admitted | 347 ms |
| Only the admission | 359 ms |

The replay's delay now counts from the last transfer of any range. The admission was withdrawn, as the next section explains.

## The replay saturated a shared host

With 64 nodes on one host, the longest write of an episode often came 0.5 s after the takeover, when the replay began. Each of the 70 servers had 32 threads for its
garbage collection and its rewrites. A local cluster with more nodes than processors now gives a node 4 processors, and a replica 8. In three alternating
runs with a paused host, the longest write during the replay fell from 106 to 197 ms to 58 to 109 ms. The stall of the takeover itself did not change.

## Long runs collapsed

Development runs were short. Four runs of `53ab325` with new seeds and 183 episodes all collapsed, after 2.5 to 14 minutes. Writes stalled for minutes, and no run was read back.
In each, two replicas reached their limit of 20,000 descriptors and exited, because they take a failed `open` for a disk failure. Nothing restarted them.

The probable cause was the admission above. A congested replica slowed the rewrites that its readers waited for. The readers timed out and returned on new connections,
while their handlers kept the old ones. Those rewrites run outside of admission again, and a canceled reader stops at its next segment.
[A later reproduction](replica-bounds.md) led to bounds on all that a reader holds.

The first long stall of seed 9102, 37 s, had another cause. A replica crashed, and a rack with a second replica crashed 10 s later, probably before the first had started.
Commits waited for 12 s. At the end of that wait the detector sealed many healthy nodes, whose reports were older than those of the others.

With the change (`327671f`), the first 18 episodes of that seed passed, in which it had collapsed before: median 519 ms, worst 1,879 ms, and 2.3 G points read back.
That does not isolate the cause. The machines were new and carried no other cluster, and the crashed replica was ready after 4 s.

## The successors of a rack saturated etcd

Later in a run, a node has more root keys: 60 to 670 KB. Each of its 12 successors read all of them, and after 30 ms from all three members. For a rack,
each coordinator then sent 20 to 35 MB/s, commits took 300 to 500 ms, and members started elections. In addition, the first node to finish a small
replay made all others count as slow, and each of them handed its ranges to 12 more readers.

Now a large takeover makes only enough pairs to give every node a share, the hedge waits 150 ms, and a replay is compared with its peers once half of them
have finished. These were measured only together, and beside a slower pace of rebalancing. One run each, in milliseconds:

| Fault of a rack | Before | After |
| --- | --- | --- |
| 15% of the CPU time | 2,673 | 943; 414 |
| Power loss | 1,918 | 627 |
| 0.14 times the bandwidth to some hosts | 1,179 | 594 |
| It cannot send | 899 | 647 |

A successor still reads the roots of ranges that it does not get, and before it accepts writes, which need no root.

## A replica starts slowly

Two minutes into a run, a replica that crashed needed 20 s to become ready. The next episode cut off another replica, so no working set existed, and writes
stalled for 8 s. A starting replica refuses a writer only after the TLS handshake, and 64 writers tried every 50 ms. Failed attempts now back off to 500 ms.

That was at most part of the cause. In a repeat, the start still took 13 s: 9.5 s until the replica had checked its disk against the config store, and 3.2 s to open the store.
Each of those reads the whole shared log, of about 1 GB, on one thread. Without load, the same replica started in 3.3 s, and the remaining handshakes used 0.7 cores.
The check now decodes six journals at once. One more start then took 6.3 s, on other machines and 15 s earlier in its run, so that gain is uncertain.
Half of its CPU time was still TLS handshakes, whose sources were not identified. The log was also still read twice.
[Both were removed later](replica-bounds.md#the-start).

## Later long runs

After the fixes for [seal storms](../bugs/cluster/seal-storms.md) and [collectors](../bugs/cluster/collectors-collapse.md), three new seeds ran for 30 minutes in total, with 12 nodes, TLS and an S3 profile.
Their 65 episodes lost nothing, and 1.8 billion points were read back. The worst write stall was 3.8 s. The worst read stall was 37 s, in an outage of the object store of 31 s.
The run on eight cores sealed no healthy node. The two on four cores each, which they nearly saturated, sealed 9 and 19. No long run has had the full 64 nodes.
