# The cost of checkpoints with many ranges

**Problem.** With 65,536 ranges, a checkpoint has 6 to 8 MB. 256 nodes wrote about 500 in 11 minutes. Each cost a listing of the config store, a read of the head and two uploads to each store.
After a restart, every node listed the state and read the head twice, and 136 of them exceeded the 3 s of that check.

| Cause | Change |
| --- | --- |
| Each flush asked for a checkpoint at once | It waits for 160 µs for each range beyond 4,096, up to 10 s, unless the journal is half full. The periodic checkpoint of the oldest node, which knows the head, usually covers it |
| A node that had never saved one waited 1 s for the attempt of another, and then competed with it | It waits as long as that delay |
| The oldest node listed the state every 10 s to see whether it had changed | It reads the version vector |
| A starting node compared all ranges with the head | It compares the version vectors, which prove descent by themselves. They precede the ranges in a checkpoint, so 64 KiB usually suffice. Any doubt leads to the whole comparison |
| Every node read the head for the addresses of the replicas, and saved its own checkpoint for a new one | It reads the same 64 KiB, and they share the checkpoint |
| Each missing object listed the state | It reads the key of the node's journal |
| Concurrent listings, and their hedges, shared a slow link until all timed out | Callers share a listing, and the hedge delay follows its duration |

## Measured

Eight nodes with 65,536 ranges flushed 60,000 streams every 10 s, on four cores. Each figure is one of two alternating runs, and all were read back. The second column has the other changes since that release too.

| | Release 0.5.0 | With the changes |
| --- | --- | --- |
| Checkpoints of 5.6 MB in 30 s | 26; 24 | 6; 6 |
| From a release until its space is free, s | 2.2; 1.7 | 3.7; 4.3 |

256 nodes with 65,536 ranges and 0.8 M points/s ran once with each on one host of 32 cores, which they saturated. Neither run was read back.

| | Release 0.5.0 | With the changes |
| --- | --- | --- |
| From the start of a new cluster to that of the load, s | 122 | 23 |
| Failed checks of the store at a start | 128 | At most 24 |
| Seals of nodes that ran | 137 | 29 |
| Cores of the three coordinators; of the nodes | 2.1; 15.6 | 1.5; 12.5 |
| Longest write after a kill and a start of all servers, s | Over 57 | Over 49 |

The last row did not improve enough to tell. The nodes' heartbeats and the load took 20 of the 32 cores, and the nodes were ready only 16 s after their start, so that host does not show the cause on separate machines.

The profiles of these runs showed three further costs that grow with the ranges:

| Cost | Share | Change |
| --- | --- | --- |
| Each successor counted the unready ranges every 40 ms, with a map lookup for each | 25% of the samples of 8 nodes | The count ends at its limit, and caches the owners. Its gain was not measured |
| Each call built the RPC clients of its server, and a replay makes one for each range | 10 to 16% of a replaying node | They are kept for each address. Not measured either |
| After a start of all nodes, replays that had not yet committed were moved as slow | Handoffs began 19 s after the start of 16 nodes | While most ranges are pending, the cause counts as common |

What still grows: each published revision copies the table of ranges on every server, the leader scans it several times in each round (7% of a core), and every replica stores all of it before it frees a segment.

## Differences were not built

A link could hold only the ranges that differ from a base. With a flush of 23 KB and a base of 6 MB, a new base every 23 links is best, and a link then costs 520 KB on average: 11 times less. This is calculated.
The delay gains a similar factor with no new format. It leaves one or two checkpoints in 10 s, which is 1.2 to 2.4 MB/s for each store.
With differences, every rule about a head that is damaged, lost, in transit or pruned would also need a case for its base, and those rules protect against deletions after a rollback.
A checkpoint therefore still grows with the ranges. Its rate no longer grows with the nodes or the flushes.

## What it costs

- The journal frees a flush up to 2 s later with 16,384 ranges, and up to 10 s later with 65,536. Nothing changes up to 4,096.
- A starting node of a large cluster no longer checks the roots that follow the head. A copy of the store that lacks only those is refused by the confirmation instead, before any write to it.
- No checksum covers the beginning of a checkpoint. It can only confirm what etcd shows. The confirmation and every new link still read the whole head.

## A start of all servers on separate machines

One run of 256 nodes and 65,536 ranges, with all changes above, stalled for 48 s, of which the servers were down for 12. Release 0.5.0 had stalled for 46 to 68 s, with 5 s of downtime. The times are from the logs, in seconds after the start.

| Step | First | Half | Last |
| --- | --- | --- | --- |
| Nodes are ready; none failed the check of its store | 6 | 7 | 9 |
| Replicas are ready | 6 | 7 | 24 |
| The former journals are sealed | 9 | About 17 | About 31 |
| Handoffs begin | 94 | | |

Every replica abstains after its restart, so a seal needs all six of its group, and waits for the slowest. No node can confirm the object store, and so flush, until the oldest open journal is that of a running node and all others answer.
The backlog filled the journal 35 s after the start. So the control plane's listings are no longer in the way; the slowest replica's start and the confirmation are. 87 running nodes were still sealed in the first 70 s.
