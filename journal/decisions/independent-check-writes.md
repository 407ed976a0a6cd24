# Independent check of writes

A model that had not written the code listed these promises from the manual, recorded real clients under faults, and checked the record. The recorder is not in this repository.
It found **no lost point and no wrong answer**, and one stall, which is fixed.

## Promises

| Page | What was checked |
| --- | --- |
| [Guarantees](../../docs/guarantees.md) | An acknowledged write is read once by every later query. A result is the state after a prefix of the stream's mutations, and no later one has a shorter prefix. A write with `may_be_stored: false` never appears. No write stalls for 30 s. Space returns in 60 s after the last flush. A replica stays within `--quota` |
| [Safe retries](../../docs/http-api.md#safe-retries) | Abandoned attempts, and duplicates that follow later mutations, have no further effect |
| [Subscriptions](../../docs/changes.md#subscriptions) | At each cursor, the applied events give a permitted state: in Go and HTTP, by prefix and by tag, with reconnections, absences of up to 25 s and older cursors |
| [Undo](../../docs/undo.md) | The stream is as without that deletion. The list has each deletion once, and none that is undone |
| [Snapshots](../../docs/snapshots.md), [changes](../../docs/changes.md#changed-intervals) | Whole and partial ones hold one prefix of each stream. Changes cover every mutation, also an overwritten one, and are empty without any |
| [Conflicts](../../docs/conflicts.md), [collectors](../../docs/collect.md#outages) | Each run reads back exactly. Queries, warnings, listings and subscribers follow the preferred version through writes, deletions, undos and preferences. Two collectors that are killed in turn lose no frame of a clock that steps back |
| [Names](../../docs/names.md), [upgrade](../../docs/upgrading.md) | A key has one range. Clients and collectors of 0.4.0 continue through an upgrade, a partial rollback and the finalization. Names with `::` keep one stream, also if HTTP creates them meanwhile |

Not checked: the header of retries of 0.4.0, the Python client, `NAME@UUID`, TLS, lost unsynced writes, and ordinary writes of several producers to one stream.

## Method

Each server has a network namespace, and all share 4 busy cores, so the rates are low. A cluster has 4 nodes and 3 replicas, or 6 nodes and 6 replicas in three sites.
Faults are kills, pauses, partitions, dropped connections, and old and empty disks. Some hit a flush, a handoff, a takeover or the finalization, or etcd's leader together with a node or its site.

The earlier checker compared only the final state of a subscriber, and reported 1 to 6 of about 20 altered events or undos. This one was given single alterations of a recorded run:

| Alteration | Reported | The others |
| --- | --- | --- |
| A result or a snapshot lacks a point, repeats one, or has an older value | 500 of 500 | |
| A subscriber never receives a write that stays for 2 s | 100 of 100 | |
| One event lacks a point, or has an older value or a false deletion | 285 of 400 | Valid: the point was delivered or changed again before the next cursor |
| A deletion is not delivered | 73 of 100 | The same |
| One event by tag lacks a point | 55 of 100 | The same, but 1 is unexplained |
| An undo restores too little or too much | 48 of 48 | |
| The list of deletions is wrong | 93 of 96 | Not examined |
| Changes omit an interval | 98 of 100 | Not examined |
| A visible write was refused; a stream lacks its tags | 99 and 94 of 100 | Not examined |
| A query or a run has a wrong version | 187 of 187 | |

## Results

The 21 runs were at `add2edf3` to `9ca8e779`, each with a new seed. The worst write took 6.3 s, apart from the faults that suspend the limit.

| Recorded | Count | Checked | Count |
| --- | --- | --- | --- |
| Faults | 466 | Raw results | 35,660 |
| Writes of single streams | 93,505 | Subscriber states | 178,431 |
| Points, with batches of frames | 338 M | Changes; of those, since a partial snapshot | 12,620; 6,698 |
| Deletions; undos | 18,854; 1,724 | Operations on runs | 5,734 |
| Duplicated requests | 5,596 | Frames of collectors; conflicts | 138,103; 8,699 |

In one run, a build with counters showed that shedding charged 304 backfills and refused 43. At a full quota of 300 MiB, the largest directory had 295 MiB, and a takeover took 0.3 s.

| Report | Cause |
| --- | --- |
| A query failed after 60 s, and a snapshot took 154 s | [A dropped idle connection](../bugs/cluster/queries-on-dropped-connections.md). It is fixed, except in clients of 0.4.0 |
| A timed-out request of line protocol replaced a later write | Documented for requests without a number |
| A subscriber held the first of two equal times of one write | An error of the checker: a cursor can be within a large write |
| A takeover at a full quota did not end in 30 s | An error of the checker: it took 4 ms, but the status counts ranges as unavailable while the object store is down |
