# A rollback of etcd went unnoticed at format version 2

- **Found by** the simulation, which was then changed to avoid it, and shown on real processes by an independent tester (a model).
- **Symptom.** In a cluster that was upgraded from the second release and not finalized, an acknowledged snapshot disappeared after `etcdctl snapshot restore`, and the cluster was healthy.
  A replica that had refused a rolled-back state could also accept it at a later start.
- **Cause.** Version 2 has no version vector. A lost creation leaves the same keys as a deletion, and a record that is written again looks like a later change.
- **Fix.** At that version, a new snapshot is acknowledged only after range 0 has been handed to its own owner, and a checkpoint has that epoch. A replica stores a refusal in the file
  `refusal`, which lasts until the next generation. Writing the vector at version 2 was rejected, because a cluster gains no key before its finalization.
  A mark for each deletion was rejected too: the second release writes none, so its deletions would look like rollbacks.
- **Tests.** `TestScenarioRollbackOfOnlyASnapshotIsRefusedBeforeTheFinalization`, `TestScenarioRefusalOfARollbackOutlastsARewriteOfItsRecord`.
- **Cost.** At version 2, each named snapshot causes the handoff of one range. A replica that has once seen an older etcd needs a restore, even if the right one returns.

## What remains

A checkpoint has the retention A. In one history, the operator then sets B. In the other, etcd returns to a state before A, and a server that is still running commits B.
Both leave the same keys and revisions, so no starting server can tell them apart. In the second, a lost change that no comparison covers stays lost, such as a snapshot that
a node of the second release created. `TestRollbackThatLeavesNoEvidenceAtFormatVersion2` is an expected failure. `finalize` ends this case.

## The simulation

The random search again draws the rollbacks that only a record reveals, and requires rollbacks at both of its format versions. On a rolled-back state it accepts only a refusal as an exit.
It also replaces machines that have no identity yet. Such a late machine replaces its own replacement, which no server can tell from the operator's command, and counts as one lost disk.

Seeds 508 and 929 of the first 1,500 then failed. A replacement had joined the rolled-back state, and the restore kept asking for the machine that it had replaced.
It now reports only the diverged state.

Later seeds showed three more mistakes of a restore after a rollback. Several new disks of one member outvoted the other members, and a superseded disk was preferred to such a new one.
At version 2, the checkpoint of an empty disk that had joined the rolled-back state looked newest. The restore now compares each checkpoint with the replaced config store too
(`TestScenarioRestoreIgnoresAnEmptyDiskThatJoinedARollbackBeforeTheFinalization`).
