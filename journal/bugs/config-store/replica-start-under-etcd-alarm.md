# A replica cannot start while etcd is full (open)

- **Found by** reading the manual, and shown on real processes by an independent tester (a model).
- **Symptom.** An external etcd has a NOSPACE alarm. Each replica that restarts waits, and two restarts stop all writes until the alarm is cleared. Nothing is lost.
- **Cause.** A start must rewrite the replica's record. That voids a direct seal that the previous process answered, and supersedes a clone.
- **Why it is open.** Without that write, two restarted replicas could acknowledge records beyond the end of a seal that commits once the alarm is cleared.
  A seal on the replica's disk would add an `fsync` to each takeover, and an old disk would lack it. Neither was built.
- **Also considered.** etcd accepts deletions under the alarm, so a start could delete a key that every direct seal compares. That covers one restart of each replica.
  A starting replica could instead make all of its peers refuse direct seals. Both leave the start token unchanged, so a clone could again vote with a disk that lacks
  acknowledged records, and neither gives a restore the transaction by which it identifies the disk's history. They would exchange a stall for a possible loss.
  The embedded etcd clears its own alarm.
- **Test.** `TestKnownIssueReplicaWaitsWhileTheConfigStoreIsFull` is an expected failure.
