# Snapshots, undo and data backup

A report could not be repeated, a deletion was permanent, and the only copy of the data was the object store's own.
The figures are from one run each, on a 32-core machine whose load average was 55 to 75 from other work.

## Where a snapshot's roots are

| Option | Cost | Result |
| --- | --- | --- |
| A config store key for each range | 16,384 keys, or about 1.3 MB, in every mirror and checkpoint for each snapshot | Not built |
| One key, and a manifest object | About 100 bytes in the config store. A node reads the manifest at its first query | Chosen |

A query carries the ID of its snapshot, which the client resolves once. With the name alone, a node with a stale mirror could answer
from a deleted snapshot of the same name, and two pages of one query could read different ones. The lookup adds 3 to 6 ms.

## Protecting roots during the creation

The first idea was for each owner to pin its roots until the snapshot commits. The collector reads the state before it reads the pins, so a
snapshot that commits and unpins between those two reads would be in neither. The record is therefore committed first, as incomplete, and a cycle that sees
it deletes nothing. With that rule removed, 100 random seeds of the simulation still passed. `TestScenarioCollectionWaitsForASlowSnapshot` fails without it.

## Partial snapshots are copies

An object holds 5 minutes of several hundred streams. Sharing would make an event of 10 streams hold all of them, unless compaction also rewrote
the roots of snapshots, and the collector would search thousands of snapshots. A copy needs neither. It took 1.9 s for 30 s of 40,104 streams under load,
and 0.5 s for 100 million points of one stream. Its price is the limit of 2^31 points on each node.

## Flushing every node at once stalls writes

`fleet`, 64 nodes on 16 simulated hosts, with one snapshot after 25 s:

| Variant | Snapshot | Worst write stall | Acknowledgement p99 |
| --- | --- | --- | --- |
| All owners at once (4cf3bb9) | 0.90 s | 422 ms | 235 ms |
| A quarter of each host's nodes at a time | 0.93 s | 141 ms | 54 ms |
| The same, with the S3 latency profile | 2.7 s | 149 ms | 63 ms |

The 16 concurrent flushes still share one machine here. Undos and backups take the same turns.

## Measuring many snapshots

A list compares each whole snapshot with the live trees. With 100 snapshots of 10,000 streams, on nodes with one or two cores, that stalled writes for 4.0 s and caused 14 seals.
The comparison read the edge nodes of each stream separately, in up to 1,024 goroutines outside the admission controller. It now reads the edges of 64 streams together, and caches
the live ones: 20 snapshots of 50 streams take 60 requests instead of 4,990. With that and the controller, the longest write took 109 and 247 ms in two runs. The two were not measured separately under load.
The list still parsed one node for each stream and snapshot, in about 22 µs, and took 61 s on those nodes.

A cache would not shorten the first list, and a plain sample would miss the one deleted stream that holds the space. But the live catalog shows which ranges have a deletion after
a snapshot, so those are sampled separately, and a few are all measured. The counts of streams and points are recorded at the creation. That list now takes 6.5 s, in one run.
A single overwritten stream can still be missed, so a short list and the request for one snapshot compare every range.

## Undo

| Option | Problem |
| --- | --- |
| An automatic snapshot before the deletion | A point that is acknowledged between the two is lost, and a deletion would wait for the object store |
| Writing the points again through the journal | It needs a conditional write, or it overwrites a concurrent one |
| A clipped tree for each deletion, built by its flush | It reads old nodes, so damage would block the flush, and it is quadratic in the deletions of one flush |
| A record of the previous top subtrees and of the flush's own mutations | Chosen. It reads no node. Flushing 40,000 deletions of streams took 0.5 s |

None of the first three was built. An undo commits roots at an unchanged position, so unflushed writes apply on top of the restored points without
any change to the write path. It copies leaves, at 100 million points in 1.1 s for one stream and 1.5 s for 40,000. Grafting the old subtrees would take
constant time, but a tree would then reach an object again after it had stopped doing so, and the pruning of a backup relies on the opposite.

"Restore the points where none is now" depends on the order. After write 1, deletion A, write 2 and deletion B, undoing A and then B gives 1 instead of 2.
An undo therefore leaves out the intervals of later deletions, and their own undo completes it. The property test compares any order with a replay
that omits the undone deletions.

That test found two defects in the collector's first search of undo records, which selected objects by the time span of their extents.
It read a shared node only for the first of two records, and so deleted a leaf that the second one needed. It also kept objects that the hints at the expiry
did not name. The search now carries the interval down the tree, as the hints do.

### Expiry

That rule keeps the points of an undone deletion A only in A's record, so the later undo of B restored nothing once A had expired. The test had never mixed undos and expiry.

| Option | Result |
| --- | --- |
| Keep A while any later deletion overlaps it | Not built. A daily deletion of old points would keep it for ever |
| Move A's points into B's record | Not built. It needs a tree for each pair, and a new format |
| The undo gives A the time of the stream's newest deletion, and records expire by stream instead of by range | Chosen. It needs no new format. Raising the time only to that of B fails: another undone deletion between them can keep B longer than A |

"No point is there now" also took an expired overwrite for no overwrite. A record now lists the intervals that the retention or a repair removed after it.
Shortening the logged deletion would need no new format, but it changes what the list shows, and it cannot express the hole that a repair leaves.

The first undo had one task for each deletion, and each indexed all mutations before it. Now one task replays a record without its undone deletions, under a mask of
everything that must stay deleted, so a record costs one index and one scan. An undo of 50,000 deletions from one stream takes 1.6 s over HTTP.

## Backup

The destination has the same object names and a checkpoint, so the existing restore opens it, and no pointer is rewritten. The comparison of two roots that
measures a snapshot also finds the objects to copy and to delete. Listing both stores instead would take 27,000 requests each at two years.
Under `fleet`, a first backup of 1.2 GB to a directory took 2.4 s, and the next one copied 167 MB.

In the simulation, 5 of 1,500 seeds failed because the loser of two concurrent backups reported `data_loss` or `exists`. It now reports a retryable error.

A backup first left out the undo logs, so the next one made a mistaken deletion permanent. Its snapshot now keeps them, and the comparison of two roots covers their records.
Pruning still works, because a new record reaches only what the live tree did. Keeping several generations instead would multiply the roots, and still end after a fixed count.
