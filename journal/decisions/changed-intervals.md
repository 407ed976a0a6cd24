# Changed intervals

## Problem

An analysis job could not learn of late data without reading the history again. A range kept one root, and its entries said nothing of their age.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Compare the pointers of two roots | A relocation looks like a change. A partial snapshot shares no pointer, and a subscriber's cursor holds no root at all. |
| A log of intervals for each flush | It grows by 288 elements a day for each stream. Thinning it makes an old snapshot's answer useless once late data is routine. It also needs its own garbage collection. |
| The highest position in each entry | An undo changes a tree at an unchanged position. A search since an old snapshot reads every later node. |
| **The oldest and the newest version in each entry, and tombstones in the catalog** | A change is known only to its leaf. |

With both bounds, a search enters only the nodes that have old and new leaves, so appended data costs nothing. The version is a counter of the range,
raised to the sum of all epochs, so it also rises across a restore to an older root. There is no new pointer or blob, so the garbage collector did not change.

## Measurements

`go test ./internal/storage/tree -run '^$' -bench BenchmarkChanges` finds 10 corrections and 5 new minutes with a cold cache, in a store in memory.

| History | Reads | Time |
| --- | --- | --- |
| 10 hours | 13 | 0.35 ms |
| 100 hours | 15 | 0.43 ms |
| 1,000 hours | 21 | 0.45 ms |

`BenchmarkIngest/day` keeps 1.718 bytes for each point with versions, and 1.717 without. It writes 1.864 and 1.858.

## What failed

- Every leaf that a flush encoded got the new version. At 1,000 hours, the benchmark then returned 13 intervals instead of 11: a flush encodes the short last
  leaf of a node again whenever it changes that node. Such a leaf now keeps its version unless a write falls into it.
- The first version waited for the replay of inherited slices. It now reads them from the replicas, as other queries do.
