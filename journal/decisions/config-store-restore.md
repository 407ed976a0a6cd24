# Restoring the config store

## Problem

etcd holds the only copy of the tree roots, and everything that deletes data trusts it. With a state from an hour ago:

- the roots refer to objects that were collected, and the newer objects look like garbage;
- a replica deletes every journal that the state does not list;
- a replay reads a freed span as empty, so flushed points vanish with no error.

## Options

| Option | Objection |
| --- | --- |
| Restore the backup, and mark every range as suspect | Honest, but each restore loses everything since the backup |
| Free and collect nothing that the last backup needs | The journal quota then depends on the backup schedule |
| Find the newest roots in the object store | Roots are only in etcd. A manifest for each flush adds a request to every flush and replay step, and an uncommitted one refers to objects that may be collected. |
| Take the mirror of a running server | Fails when the servers restarted too, as after a power loss |
| Whoever deletes first saves the state that justifies it | Chosen |

Only the last was built. States are totally ordered, so the newest saved one is at least as new as every deletion. All that it refers to exists, and every later write
is still in a journal. The backup file is one more candidate, and is almost never the newest.

That state may miss the last takeovers. But records name their range and epoch, so the replicas' disks show which later epochs wrote to which journal. The restore
seals every journal at the end of the gap-free union of the disks, appends those epochs as pending slices, and leaves the rest to the ordinary takeover. New epochs
start at `generation << 32`, above any that the lost store can have issued. The cluster ID stays, so connected clients keep their buffered writes and continue.

## What each part contributes

| Part removed | Result of the test on real processes |
| --- | --- |
| The replicas' checkpoints after their start | 728 of 821 points remain, with no error |
| The search for later epochs | 11 of 143 points remain, with no error |

## Details that the proof needs

- A replica learns freed spans from its peers too. It accepts them only once its own state has reached the peer's revision, or its checkpoint would not justify them.
- A paused collector could save and delete after the restore has read the object store. The restore writes a fence and then lists; the collector saves and then lists.
  One of them sees the other.
- A process that outlives the old etcd would create keys in the new one, so every transaction compares the cluster key. A watch from a future revision is silent, so
  each mirror also polls that key once a second, and the process exits if it has changed.
- After a restore of etcd's own snapshot, the revision soon passes its old value. Starting servers therefore compare the epoch and the flushed position of every range
  with their checkpoint. A *running* server notices by the revision or by etcd's cluster ID, within a second.
- `etcdutl snapshot restore --bump-revision --mark-compacted` with the same members lowers no revision and keeps the cluster ID. Running servers took it for a
  compacted watch, listed the old roots and overwrote their checkpoints with them, after which no restore could find the data. Now each list must agree with
  the mirror on every record that claims to be unchanged since.

## A wrong guess

I took a journal group that no checkpoint knows for a remote corner case, and documented it as a limit. The first test that blocked flushes hit it: the only checkpoint in the
object store predated every replica, so the restore asked none and reported a complete, empty cluster. Now a node saves a checkpoint before it opens a group's first journal.

## Cost

A checkpoint of 16,384 ranges has 1.5 MB, and a replica writes at most ten a second, only while it frees segments. Encoding it took 16 to 20 ms and 114,000
allocations at first, and takes 2.1 to 2.5 ms and 5 with reused buffers (`BenchmarkEncodeCheckpoint`).

## A rollback that the checkpoint does not show

A replica's checkpoint can be 5 s old. If all coordinators returned to a state between it and a takeover, the replica accepted that
state, and no replay would have read the writes of the new epoch. A checkpoint at each takeover would only shorten that interval.
A starting replica therefore also compares the epochs of its stored records with the state. That reads its log and segment indexes a
second time; the cost was not measured.

## Checkpoints that are older than their disks

Two tests put old `checkpoint` files back on all replicas, and in 8 of 52 runs (race detector, four overloaded cores) the restore reported a complete
result that lacked the first points. We suspected the plan's search for epochs. But the missing points were exactly one replayed journal, and the overwritten
checkpoints had the roots of that replay. The tests blocked flushes by making the upload of the garbage hints fail. A flush had since begun to end only after
two *consecutive* failed uploads, so it committed whenever an object finished between its two hint uploads. The tests now deny the creation of the objects
themselves, and check that none exists.

The restore had no way to notice, because the checkpoint was the only record of the state that justified a deletion.

| Option | Objection |
| --- | --- |
| Compare the freed spans with the flushed positions | A freed span does not name its ranges, and a deleted journal leaves no span |
| Look for objects that the state does not know | Those of an uncommitted flush look the same |
| Store that state's generation and revision in `freed` | Chosen. It adds one write of that file to the deletion of a journal. |

We also let a starting replica compare that revision with the config store, and removed it when it did not refuse in the second run of its test:
a config store that went backward soon passes its old revision. A starting replica now compares it with its own checkpoint instead
([bug-lost-checkpoint-hides-rollback.md](../bugs/backup-restore/lost-checkpoint-hides-rollback.md)).

This entry used to say that `freed` omits the journals that a replica discards while it starts. That has been false since 9a53356: they are deleted by `Maintain` like any
other, after the checkpoint and `freed`. An independent tester (a model) tried the case twice on real processes, and the restore refused both times.

## A rollback whose revision catches up

`TestServersRefuseConfigStoreThatWentBackward` failed in 5 of 12 runs on a loaded machine. The logs showed two cases. In one, no server exited: a mirror compared
only the identity and the revision, once a second, and the nodes' flushes still committed and raised the revision. In the other, the replicas exited,
but accepted the config store at their next start, which compares it with a checkpoint that can be 5 s old.

| Option | Objection |
| --- | --- |
| List the state at each new watch | Every server would list it after each restart of a member. Not built. |
| A hash chain in one key | Every transaction would conflict with every other one. Not built. |
| Read back the newest change that the mirror has applied, its *history sample* | Chosen. It costs one serializable read of one key (two after a deletion) in each poll and at the first event of a watch. |

A node does not watch flushes, so its flush instead compares the root key of its previous one. A replica also saves its checkpoint when it stops.
The test then passed in 20 of 20 runs. We did not run it with each change alone, but each has a deterministic test that fails without it.

A sample is not a proof. It misses a history that repeats the same change at the same revision, and one that differs only by additional
changes between the newest key of a listing and the revision of that listing. Until the next poll, a server can still commit a transaction whose own comparisons hold.

## A rolled-back state that looks newest

"States are totally ordered" was wrong. After a rollback of etcd, an empty replica or a node saved the rolled-back state at a higher revision. The restore
chose it, reported success, and lost flushed points. A replica could also accept such a state once another journal group had advanced it past every lost epoch.

| Option | Objection |
| --- | --- |
| Compare epochs, owners and flushed positions | Kept, because it needs no new key. It is no proof: a flush erases the owners of earlier epochs, and a lost snapshot changes no range. |
| Read the checkpoint's revision back from etcd | The history is compacted after a minute, and a lost etcd has none. Not built. |
| A log of branches, extended at each start of etcd | Nothing makes an external etcd write it before the first commit. Not built. |
| A version vector, with one key for each writer | Chosen. Transactions of different writers do not conflict, and nodes do not watch the keys. |

The first version wrote the key in the outer transaction, so a refused request created a revision. Each nested transaction now has its own writer.
The vector keeps 2,048 writers, about 70 KB of a checkpoint. A state that is older than all of them is compared only by its ranges and journals.

A refusal alone would have ended most rollbacks with `--accept-data-loss`. Two rules avoid that. A node changes the object store only after a majority of its
replicas has answered, which they do not on a rolled-back state. The diverged checkpoint of a new disk is ignored, because the plan counts that disk as lost.

Until `finalize`, there is no vector. But etcd tells when each record last changed, so one that is older than a checkpoint must equal its copy there. That reveals
a lost setting, undo, replacement of a disk, or deletion of a snapshot or a journal. The remainder cannot be detected without a new key: a lost creation
leaves the same keys as a deletion, and a record that is written again the same as a later change. So a replica that has refused can accept
at a later start: when the simulation drew such rollbacks too, 1 of 2,000 seeds failed because a superseded disk had rewritten its record.

## Verifying before changing

The first restore deleted the state and wrote its fence, and then looked for obstacles. It also trusted that the newest state refers to objects that exist, which is
false when the object store is the older part. Each row was reproduced on real processes.

| Failure | Cause | Now |
| --- | --- | --- |
| A snapshot of the store restored "successfully", every query failed, and its only checkpoint was deleted | A replica's checkpoint was newer than the store | Each root is compared with the store's own checkpoint, and only their difference is read. A range that lacks an object returns to that checkpoint. Checkpoints of earlier generations stay. |
| A refused restore stopped the garbage collection of a running cluster | The fence came first | The fence follows the verification. The store is listed again after it, which keeps the argument about a paused collector. |
| A refused `--replace` left a healthy cluster without a state | Replicas answer only after the restore has begun | Beginning only marks the `cluster` key, and can be undone. Running replicas are asked before that. |
| Every range replayed for ever | Two replicas had written a segment file up to an end that no checkpoint showed, and the third had one more record | A record that continues a segment past its file reveals that end. |
| A second restore lost all flushed points | Only a collection cycle saved checkpoints, and collection was suspended | Checkpoints have their own loop. |
| A retention that was turned off returned | It was in no checkpoint for 5 s | The change is acknowledged after a checkpoint. |
| A restored copy used the replicas of production | The restore kept every replica record | It keeps only the disks that answered, and they answer only a restore in their own config store. |

For the unrecorded end, a checkpoint before the rewrite of a sealed journal would also work. It would add an `fsync` to every takeover's read stall, and would not help
the disks that exist already.

## Placement after a restore

`fleet-restore` exceeded its limit of 30 s for the write stall. Every range had an owner about 15 s after the loss of the config store, yet hardly a write
completed for another 25 to 35 s. The controller had spread the ranges anew. A client buffers each write as one part for each owner, so it divided
every part of its backlog among the new owners, and encoded and sent each fragment separately. A restored range now returns to the node of its
last pending slice, and waits for that node until none has joined for 1 s.

| Design | Longest write stall | Memory of the generator |
| --- | --- | --- |
| Ranges are spread by weight | 43.0 and 55.2 s | 8.0 and 7.4 GiB |
| The same, with a client that joins queued frames and keeps its connections | 23.8 s | 5.4 GiB |
| Ranges return to their nodes, without that change of the client | 10.4 s | 1.6 GiB |

Each figure is one run on 32 cores that other work shared, at a load average of 105 to 190. No run lost a point.
