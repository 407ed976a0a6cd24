# An object store in each site

**Problem.** All history was in one bucket. The loss of its site left the hourly backup, and an outage stopped every flush, replay and release.
Replication by the S3 server was not an option: it is asynchronous, so a flush would free journal records whose objects exist in only one site.

**Design.** [Several object stores](../../docs/internals/site-stores.md) describes it. Only the chosen design was built. The alternatives below were argued or modelled, not measured.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Which store decides between two histories? | One fixed store, whose loss would stop all releases; a store that etcd names, which a rollback renames; every synchronized store, in one order | The last. Two states with a common store are decided by it. Two without one need a rollback past an exclusion and the loss of the other store, and the replicas' own checkpoints then keep a journal group from serving both |
| What has a returning store? | A listing of both stores; a log of uploads in etcd; the difference from its own last checkpoint | The last. It needs no bookkeeping during the absence, and is the walk that data backups already use. For it, nothing is deleted from a store by a state that its own chain lacks |
| What protects a root during that walk? | Nothing, with a retry on a newer root; a snapshot; a pin for each 32 ranges | The pin. A walk that takes longer than a flush interval would never finish with retries, and a snapshot would hold all garbage for the days that a new store takes |
| What makes a flush conditional? | The revision of the list; the count of joins | The count. With the revision, each exclusion and each report of progress would discard the running flushes. A store that leaves needs no retry |
| Who excludes a store? | Any node that fails; only the oldest node; any node, after a vote of up to three others | The vote. One node with wrong credentials would otherwise cost the second copy, and the oldest node can be in the lost site, or be the one without access |
| What removes the garbage of an absence? | The collector's sweep, which takes 8 objects in each cycle, or about a year for 27 million; a log of deletions that is replayed; the same log, as hints | Hints. The collector proves each deletion again, so a log from a lost history is harmless |
| How does a restore use several stores? | On all of them; on the one with the newest head | One. The restored generation lists no stores, and the others join as after an outage. `internal/control/restore` did not change |

## The model

`test/modelcheck/stores_test.go` has two stores, two flushes, two writers of checkpoints, two exclusions, a join and a rollback, in four searches with different bounds. They have 5.8 million states. Each of eleven removed rules causes a violation.
Writing it revealed one hole. After a rollback of only flushes, a running join could complete although it had copied a root of the lost history. So each state that a join reads must descend from
the previous one, and progress is stored only after a checkpoint.

The model has one journal group. With two, each can free by another of two diverged histories. Nothing is deleted from either store then, and a restore reports the divergence.
It has no emptied or reverted store, which the simulation covers.

## What the tests found

| Test | Fault | Change |
| --- | --- | --- |
| A rollback past an exclusion | The restore kept the key `state/object-stores` of the rolled-back history, so the outdated store counted as the only synchronized one | The restore deletes that key |
| An emptied store | A link that was in transit gave it a head, so it stayed synchronized without its objects | A store must also have an object that is written once, when it joins |
| Two verifications on SeaweedFS and MinIO | The second still repaired 2 objects. Each repair had replaced only the damaged blob, and the likely cause is two nodes that repaired one object at once | Objects end with a checksum of all their bytes, so a repair can take the whole intact copy |
| One of 400 random runs with two stores | A store joined, and at once the other one left and was emptied. The remaining head lacked a flush that a checkpoint during the join had released, so only etcd and the replicas' checkpoints still named that root. The model had no invariant for this | A store can remain alone only after a checkpoint that follows its join. The model has that rule, with a mutant |
| Real servers with the race detector, on saturated cores | Healthy stores missed the fixed timeout of 2 s and left in turn. The site with the only synchronized one was then killed, and queries failed | A store is silent only if another one answers the same node ten times sooner |
| A silent store | The exclusion took 5.0 s, because the vote began after the node's own test | They overlap, and it takes 3.3 s |
| The same | The release followed the exclusion by 5 to 8 s. An attempt that had lost the race for the checkpointed revision stayed in etcd, and others waited for twice their last, slow checkpoint | The loser marks its attempt as failed |

The times are virtual ones of the simulation. On real servers, `TestStoreInEachSite` logs its own. On a host with a load average of about 100 on 32 cores, the journals of a killed site were freed 5.5, 5.9 and 9.4 s
after its store fell silent. In the one run that compared them, all history was read in 1.4 s without one store, and in 0.3 s with both.

## What an independent test found

Scripts ran real servers with two directories as stores, one of them after a rolling upgrade from 0.4.0. They mixed writes, overwrites, deletions, undos and snapshots with outages of either store and kills of nodes.
They then destroyed the store that had stayed, with its site, and compared all points, snapshots, hourly counts, undos, repeated requests and the audit log. They repeated that after a refill and after a restore. Nothing was lost.
The hourly index needs no copy of its own, because it is part of the tree's blobs.

| Fault | Effect | Change |
| --- | --- | --- |
| `verify` read only trees and manifests | After all objects were deleted from one store, it repaired 116, reported no damage, and left that store without its audit log. It did not read the marks either | It reads the marks, and the objects that no root reaches |
| A listing took each size from the nearest store (found by reading) | A truncated object of the audit log failed every query of that log, although the other copy was intact | The largest size |
| A join replaced each listed object that had another size (found by reading) | A truncated copy overwrote the only intact one. With a damaged tree, that applied to all objects | It keeps the longer copy |
| A node whose flags exchanged the URLs of two sites was confirmed, because a probe is in every store | It ran. After an exclusion, it would have flushed only to the absent store (argued) | A confirmation requires a store with the membership object of its name |
| `verify` counted the marks, the headers and the indexes as unreferenced, although no collection frees them | With the trailer, a fully compacted store of 12 KB reported 4.3 KB as referenced, and a test of the collector missed its bound. Of the rest, 1.7 KB were headers and indexes, 3.3 KB the audit log and 3.1 KB checkpoints | It counts the marks, and without `--quick` the headers and the indexes |
| The simulation rolled back unsaved flushes only with one store | The deletion after such a rollback was untested with two | It runs with both, and found no fault |

Two `--object-store` flags without sites stay refused. Release 0.4.0 ignored the first, which its manual never promised, and an operator who gives two now expects two copies.

## The header of an object

A damaged header made `verify` fail for good, and kept the object from collection (known issue S32). Rebuilding the index from the trees was rejected: it needs a walk of every root, snapshot and undo log,
and an incomplete index would let the collector delete live data. The trailer has a second copy instead. It costs about 35 bytes for each stream in an object (calculated), against 59 KB of points in a flush of 5 minutes.
Release 0.4.0 ignores it, so it needs no format version.

## Limits

- One node copies to a joining store, so its network bounds the rate. Spreading the ranges over their owners is untried.
- A store that is reverted to a time after the last checkpoint stays synchronized. Reads and `verify` repair it.
- If the only other store fails between the end of a join and its first checkpoint, neither can continue alone. Flushes then wait for that store, as they would have a moment earlier.
- A damaged tree hides the objects below it, so it [blocks the join](../bugs/object-stores/join-completes-without-objects.md).

## Lines

Without tests, `internal/control/storeset` and `storesync` add 2,312 lines. Nothing was replaced, because the cluster had no such function.
