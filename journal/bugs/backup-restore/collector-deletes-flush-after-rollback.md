# The garbage collector deleted a flush that a rollback of etcd had lost

- **Found by** an independent tester (a model), from another tester's refusals of `restore --replace` with intact disks.
- **Symptom.** etcd was rolled back past one flush, under running servers. 25 s later, the restore refused with `have diverged` in 7 of 8 runs.
  After `--accept-data-loss`, acknowledged changes were missing in 5 of them. 8e01133 lost data in 1 of 2 runs.
- **Cause.** A node does not watch the flushes of other nodes, so only the flushing node noticed the rollback. It exited, and its journal was sealed before the
  replicas had noticed, which ended its pins. The other nodes replaced the object store's checkpoint by one of the rolled-back history.
  The collector then deleted the objects of the lost flush, whose records the replicas had freed.
- **Fix.** A node saves a checkpoint only if that and the newest stored one have the same history. The collector saves one before it deletes anything.
  The same case then restored without a refusal or a loss in 8 of 8 runs.
- **Test.** `TestSaverRefusesAStateOfARolledBackHistory`.
- **Cost.** Each checkpoint of a node needs another listing, and a read of the previous checkpoint. While that read fails, so do checkpoints and garbage collection.
- **Open.** The comparison needs an intact checkpoint of the lost history, which a node saves directly after each flush. With those uploads failing from the snapshot
  until the rollback, 3 of 3 runs still lost data. Only the replicas then have the evidence, and no request lets a collector compare its state with theirs.
  `TestSaverRefusesARollbackOfAFlushWithoutACheckpoint` is the expected failure. A node that starts after the rollback changes nothing in the store,
  so the manual says to stop the nodes first.
