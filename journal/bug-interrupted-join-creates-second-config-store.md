# An interrupted join created a second config store

**Found by** an independent tester (a model), on real processes, in a check of [this fix](bug-join-without-endpoints.md).

**Symptom.** Two coordinators had joined a sole one, which then restarted with its former `--peers`. After a kill during that rejoin,
it created an empty config store, which acknowledged writes beside the real one. So did three original coordinators between the two steps from 3 to 5,
and the replicas then exited.

**Cause.** A join discards the disk, which was the only record of the voters outside `--peers`. After a crash or a failed step, every known disk was empty.

**Fix.** The join first stores the voters in a file, which a start uses if no disk and no running member lists them.

**Test.** `TestInterruptedRejoinCreatesNoSecondConfigStore`.

**Open.** A further independent tester (a model) showed two cases on real processes. No fix has been tried.

- A member is killed in a rejoin with the complete `--peers`, which writes no `join-voters`, and restarts with its former ones.
  `TestRevertedPeersAfterAnInterruptedRejoinCreateNoSecondConfigStore` is an expected failure.
- One of three members is killed in a rejoin, and stays down while two are added. The other two are then killed in their rejoins, with the old `--peers`.
  Their answers omit `join-voters`, so the first sees three empty disks. Release 8e01133 kept one store in one run of that case, which has no test yet.
