# An interrupted join created a second config store

**Found by** an independent tester (a model), on real processes, in a check of [this fix](join-without-endpoints.md).

**Symptom.** Two coordinators had joined a sole one, which then restarted with its former `--peers`. After a kill during that rejoin,
it created an empty config store, which acknowledged writes beside the real one. So did three original coordinators between the two steps from 3 to 5,
and the replicas then exited.

**Cause.** A join discards the disk, which was the only record of the voters outside `--peers`. After a crash or a failed step, every known disk was empty.

**First attempt.** The join stored the voters in the file `join-voters`. A further independent tester (a model) showed two gaps on real processes:

- A member is killed in a rejoin with the complete `--peers`, which wrote no file, and restarts with its former ones.
- One of three members is killed in a rejoin, and stays down while two are added. The other two are then killed in their rejoins, with the old `--peers`.
  The first has never heard of the added members, and saw three empty disks.

**Fix.** Safety no longer depends on knowing the voters. `inspectDisk` reports a directory without a log as damaged if it has belonged to a config store or has begun
to join one, and one damaged disk prevents a creation, also by release 8e01133. The record is the directory `discarded`: the rename that discards the state creates it,
atomically and without free space. Each join writes `join-voters`, which now only helps it to find the voters again.

**Limit.** A directory that was deleted, or whose join was interrupted under release 8e01133, has no record.

**Tests.** `TestOnlyUnusedDirectoriesAllowTheCreationOfAConfigStore`, `TestInterruptedRejoinCreatesNoSecondConfigStore` and
`TestRevertedPeersAfterAnInterruptedRejoinCreateNoSecondConfigStore`.
