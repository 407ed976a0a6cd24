# A rollback of etcd went unnoticed after 2,048 new writers

- **Found by** a developer (a model), as a limit of the version vector, and then reproduced on real processes.
- **Symptom.** etcd returned to a state before a snapshot. While the replicas and the object store were unreachable, nodes restarted about 2,050 times. The cluster then ran without the snapshot.
- **Cause.** The vector had none of the checkpoint's writers, which is also true of an intact cluster with an old checkpoint.
- **Fix.** A change of a setting or a snapshot is acknowledged only after the object store has its checkpoint. Where the vector proves nothing, a node and a restore compare those records with the newest one.
  The checkpoints of replicas and backups can be old, so they are not compared in that way. Keeping every writer would let each checkpoint grow without a bound.
- **Cost.** An intact cluster is refused too, if an unacknowledged change of those records and 2,048 new writers follow its newest checkpoint, and no node can save another. It then needs `restore --replace --accept-data-loss`.
- **Tests.** `TestRollbackThatPrecedesEveryRetainedWriter`, `TestLostSnapshotIsRefusedAfterEveryWriterIsReplaced`, `TestLostSettingIsARiskAfterEveryWriterIsReplaced`.
