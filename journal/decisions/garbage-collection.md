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

## 800,000 streams behind S3 latency

With 20 to 100 ms for each request, the search of one object at a time was 9 times too slow for the flushes of 800,000 streams, and 13 times
too slow for their retention. `test/longhistory` measures both through the real flush and collector, on SeaweedFS behind the proxy, with 1% of
the streams late in each flush. The requests had three causes:

| Cause | Change |
| --- | --- |
| The proof for a short-lived object read each stream's right edge in its own request | One search covers many objects, level by level, and joins reads up to 128 KiB apart |
| An expired subtree was read down to its bottom nodes, only to learn object names: one request for each stream and flush | The [leaf spans](cold-zoom.md) in their parents name the objects |
| Every late write made its old object a candidate, which costs a sample of 8 paths | A dropped blob is hinted only in the first 512 KiB of its object, or at a multiple of that: 3% of a full object's leaves |

| Work | Before: requests, seconds | After | Speed over what 800,000 streams need |
| --- | --- | --- | --- |
| A flush of 2,500 streams | 3,196, 12.1 | 131, 1.35 | 0.08 to 0.7 |
| A flush of 25,000 streams, which that cluster does in each cycle | 32,142, 85.8 | 1,544, 2.71 | 0.11 to 3.5 |
| An expired day of 40 streams | 13,914, 74 | 740, 3.3 | 0.06 to 1.3 |
| An expired day of 400 streams, which fill each object | 139,967, 554 | 2,744, 4.6 | 0.08 to 9.5 |

The flushes after the change are means of three, and the rest are single runs on a shared host. The first cause explains the flushes, and
the second the expiry. The third change was not measured alone. The small rows show the fixed cost: about 1.2 s of sequential requests in each
cycle, and two reads for each object. Without that 1.2 s, which a backlog amortizes, flushes are collected at 6 times the needed speed.
The benchmark omits etcd, the checkpoint and the sweep. On a running cluster of 4 nodes and 12,500 streams on MinIO, the worst of three
collections went from 13,127 reads in 22.6 s to 252 in 1.5 s (another took 2.0 s). It read 53 MB instead of 6, because of the gaps.

Parsing on four cores, together with going from an unreachable first sample straight to the proof, took the second row from 1,877 requests
and 3.05 s to the above.

Not built:

- A collector on each node. One has enough margin, and each would need the roots of all ranges.
- Deleting by byte counts or by age. Snapshots, undo records and failed commits would all have to be counted exactly once.
- Naming expired objects from a sample of the bottom nodes, without a new field. An object of a slow stream holds only leaves, so some
  would be left to the sweep.

Found on the way:

- Every sparse object that waited for the copy budget was searched again, in full, in every cycle. Each day's cutoff leaves over a thousand
  of them. A cycle now examines only as many as it can compact, and a sample of 64 streams decides, because only a deletion needs proof.
  The sample is weighted by size, or one large dead stream among many small live ones would go unnoticed.
- An expiry held the flusher's mutex for all ranges, which at 3.7 ms for each stream is 46 s for 12,500. It now runs in steps.
- Resolving hints concurrently made 1 seed of 200 fail, and the race was older: the collector read the hints of a running flush, and
  wrote the resolved form over the final ones. Those now get their own object.
- A compaction replaces catalogs, which can leave their object sparse, and each link of that chain waited a flush interval. Counting
  catalogs as a cost of the compaction would leak a large dead catalog behind one idle stream, so the links skip the delay instead.

The trace of an expired day of 40 streams has 34 dependent rounds of requests in three cycles, which take 3 s however few streams there are. The benchmark's ratio multiplies that by 20,000,
although a cluster pays it once a day. Between 40 and 400 streams, each stream adds 10 ms, of the 108 ms that it may take. Shortening the rounds would therefore only improve the ratio, and was not tried.
