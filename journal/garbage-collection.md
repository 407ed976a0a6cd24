# Garbage collection

## Problem

An object holds data of 256 ranges, which later belong to many nodes. After two years there are 27 million objects and 9e9
nodes, so no cycle can walk the trees. Age proves nothing: an idle stream's root is old, a paused node can still commit an old
upload, and one point dated 2099 would keep its object forever.

## Options

| Option | Objection |
| --- | --- |
| Mark and sweep | Reads all history in each cycle |
| Reference counts in a log | Needs exactly-once accounting across crashes, and an error deletes live data |
| A table of live bytes for each range and object | 16,384 tables of 210,000 rows, rewritten in parts by every flush |
| A diff of old and new roots in the collector | Needs a full mark whenever the collector loses its state |
| An index in each object, and a search of the paths that it names | Chosen |

Only the last was built. The proof is stateless, and the hints that select candidates can be wrong or lost without harm. A
mostly reachable object is recognized from a sample of 8 streams; only a deletion or a compaction needs the full search.

## Ordering

A cycle lists candidates, asks for the settled flushes, reads the roots, and then asks for the pinned roots. The simulation in
`internal/control/gc` lets the nodes take random steps at every call of the collector. Each of these changes makes it fail:

| Change | Failing seeds of 16 |
| --- | --- |
| Ignore pinned roots | 16 |
| Discover candidates after the roots are read | 11 |
| Proceed when a node does not answer | 8 |
| Read the roots before the settled flushes | 4 |
| Count the running flush as settled | 4 |

The collector does not wait for a fenced node, which may be dead. Its query can meet a missing object, so a node confirms that it
is not fenced before it reports data loss.

## Failures on the way

- Compacting every object that is less than two thirds reachable did not terminate in 13 of 200 seeds. The likely cause: moving
  the leaves of one small object replaces their parent in another, which becomes sparse, and so on forever. With the rule that
  a compaction must free more than the ancestors that it replaces, 500 of 500 seeds terminate.
- The first design wrote hints only at the end of a flush, and left crashed flushes to the sweep. At 8 objects in 10 s, a sweep of
  the full deployment takes more than a year. A flush now writes empty hints first, which costs one more request in sequence.
- The first design moved an idle range's catalog next to relocated leaves. The range's next flush would have made that object
  sparse again, in every interval. Catalogs always go to the short-lived object.
- A dropped subtree is named by one pointer, and the collector may delete its nodes before it has read them all. Hints are
  therefore expanded to object names, and stored again, before any deletion.

## Retention

The retention was first a flag of each node. Ranges move, so the smallest value on any node eventually applied to all data, and one
node that started with a fast clock deleted points for good. It is now a key in the config store, which an expiry's commit compares.

For the clock, a cutoff that an elected process advances in the config store was rejected: it depends on one clock too. The node takes the
earliest of its own and those of a majority of its journal group, which costs one round of RPCs in each flush interval.

`soak --scale 0.125 --duration 420s --retention 1m --node-arg=--flush-interval=30s` wrote 268 M points through 72 faults. After the first
100 s the object store held 112 to 207 MB, without a trend. That run missed a leak, because its compaction delay was shorter than the
life of a collector: with a 5-minute delay, each election restarted it, and sparse objects stayed. After that fix, 840 s with a retention of
2 minutes and 60 s flushes held 182 to 342 MB, about 2.5 times the retained points at the peak.

## Damage that cannot be restored

A range that cannot flush pins every later segment of its owner's journal. Deleting the damaged interval is a journaled write, so it helps
neither with a full journal nor after a takeover, whose replay must flush first. One lost object could therefore stop a journal group for
good. Dropping damage automatically was rejected, because a missing object is often a mount or a permission. `verify --drop-damaged`
commits a new root at an unchanged position, outside the journal.
