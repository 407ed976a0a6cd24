# Only a checkpoint permits a deletion

**Problem.** Two deleters trusted different evidence. Replicas freed a flush once etcd had it. The garbage collector compared its state only with the object store's checkpoint.
After a rollback of etcd past a flush without a checkpoint, the records were freed and the objects looked like garbage (known issue L3). The model in
`test/modelcheck/checkpoint_test.go` finds that loss in 7 steps. Three more issues had the same root: a flush was released before any copy of the store had it (L21),
an accepted loss was recorded apart from the state that caused it (S30), and the checkpoint had one copy (S31).

**Design.** [Protocol](../../docs/internals/protocol.md#checkpoints) describes it. The model has 2.15 million states in two searches: two flushes, two writers and two rollbacks; and one flush, three writers and one rollback.
Larger bounds exceeded the memory. Each of six removed rules causes a violation. The model has no duplicate of a transaction that arrives after a rollback, and ends a restore at its fence.

## What the first design lacked

The first design was a chain by conditional puts, and a checkpointed revision in etcd. It has two holes, and each is now a mutant of the model.

| Hole | History | Rule |
| --- | --- | --- |
| A revision names no history | A node saves revision 5. etcd is rolled back, and another flush gets revision 5. The node records 5, and the replicas free that flush | The record requires a marker transaction, and names the marker's revision |
| A state just after a rollback is an ancestor of both histories | The collector reads it. The chain accepts it, because the head, which has the lost flush, descends from it. The collector deletes that flush | The collector writes a marker first |

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Who saves? | Every node after its flush, as before; only the oldest node, which needs an RPC or a watch of all flushes; any node, after an attempt key in etcd | The last. In the simulation, 64 nodes that flush each second caused 43 to 45 checkpoints for 176 to 308 flushes, and the longest delay was 130 to 280 ms. Races for a link must be rare, because SeaweedFS delays each loser by 1 s |
| Which copy is first? | The link and then the copy; the copy and then the link | The copy. Otherwise a reader of an unreadable link cannot know whether a paused writer is about to complete it |
| Which state frees? | One position for each range; the newest whole state whose flushes are checkpointed | Whole states, at most 8. The coordinators use the same code to delete journals, so a drained group is also safe to remove |
| Where is an accepted loss? | In the restored state; in an object that is named after the restored generation | The object. It needs no format version, and no second checkpoint to remove it after the report |

## What stays

- **The replica's checkpoint before each free.** The plan was to delete it. Without it, a replica that restarts on a rolled-back etcd would serve freed records as empty ones, and nodes start
  without reading the chain while the object store is down. It also tells a restore that a store is older than the head by which the replica has freed. Format version 4 needs it too. This is argued, not tested.
- **The choice among diverged states,** for format version 4 and for an outdated copy of the store. With a chain, the restore takes the head and needs no `--accept-data-loss`.
- **The fence.** A restore must stop deletions before it has a state to append, and 0.4.0 knows only the fence.

So the change deleted little. Without tests, `internal/control/checkpoint` grew from 437 to 613 lines, and `internal/control/restore` from 1,347 to 1,437. The checkpointed revision and its tracker add 263.

## Cost

The commits before and after, alternately, on 4 busy cores with a directory as the store:

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| `journal-full` | `max_reclaim_delay_ms` | 196, 133, 156 | 690, 917, 433 |
| `journal-full` | Write stall after the outage, in s | 4.9, 4.2, 3.2 | 5.5, 6.9, 3.5 |
| `fleet-crash --scale 0.125 --duration 20s` | `max_reclaim_delay_ms` | 108, 142 | 214, 288 |

No run lost a point. A release now waits for four requests to etcd and five or six to the object store, of which one only prunes. Moving that one after the record is untried.

## Several object stores

The link needs one arbiter, so a cluster with a store in each site must put it in one store at a time. The copies have unique names and need no condition, so they can go to every store.

## Mistakes

- The first tracker assigned `released, waiting = waiting[0].state, slices.Delete(waiting, 0, 1)`. The call runs before the index expression, so replicas freed by the next state.
  The simulation's new check, that nothing is freed above the head, failed in its third seed.
- A listing of a directory could miss both the old and the new link, if one replaced the other between `ReadDir` and `Stat`. A writer would then have skipped the comparison. The listing now reads the directory again when an entry vanishes. That first fix failed in 23 of 150 runs of its test on a busy host: in an `os.Root`, `ReadDir` itself examines each entry, and silently omits one that has vanished. `Readdirnames` does not.

## What an independent test found

| Fault | Effect | Change |
| --- | --- | --- |
| An upgraded node that started during an outage of the store never tested the conditional put | `finalize` succeeded on a store that can hold no chain, so the cluster could neither free space nor roll back | Before format version 5, the confirmation of the store includes that test, and an unconfirmed node blocks the finalization |
| A failed attempt stayed in etcd (found by reading) | The next checkpoint waited 1 s for it | The node records the failure |
| The wait for an attempt was twice the node's last checkpoint, and restarted with each new attempt (found by reading) | After a checkpoint that lasted through an outage of 40 s, a killed saver would delay the release by 80 s | The wait ends after 10 s without progress |
| With an abandoned fence, the status had only `gc_failing` | It warned that the object store grows, while the journal filled | The problem `checkpoint_failing` |

`test/faulttest/checkpoint_test.go` has those cases. It also kills and pauses the saver while its link is in transit, loses the replies of links on MinIO and SeaweedFS, and damages the head. Those found no fault.

The shorter waits did not measurably change `journal-full`. In alternating runs on 4 cores of a busy machine, the write stall after the outage was 5.5, 6.2 and 5.9 s before,
and 6.0, 6.4 and 5.1 s after. The killed node's journal was released 0.7 to 1.8 s after the outage in all six, so most of that stall follows the release.

**A duplicate of a flush after a rollback** is argued, not modelled. A node repeats the transaction only while it has no reply, and until then its flush is unsettled, so the collector keeps its objects.
If the head has the flush, it also has a later marker that the new history lacks, so the chain refuses that history. Otherwise the duplicate is an ordinary flush, whose records are unfreed.
The argument fails if a proxy holds a copy of an answered transaction through the rollback and a later collection.

**Before the finalization, nothing is collected.** A replica of 0.4.0 frees by etcd alone, and a node of 0.4.0 records no checkpointed revision, so the rule cannot hold while either may run.
The loss needs both deleters, however, so the collector now waits for the finalization, which follows within an hour. That took three lines, and we had first listed the loss as unavoidable.
The alternative, asking the replicas whether they have freed a flush that the state lacks, races with a replica whose mirror still has the lost history. The cost is the garbage of that hour, or of a hold.
A node of 0.4.0 still collects while it has the oldest journal; no later release can prevent that.

A review found that those three lines tested the collector's mirror. A collector whose mirror had missed a rollback past the finalization therefore still deleted by a state of format version 4.
It now also tests the state that justifies the deletion. A rolled-back cluster is not finalized again by itself, because the replicas that have freed the flush exit, and an unreachable server blocks that. This is argued, not tested.
