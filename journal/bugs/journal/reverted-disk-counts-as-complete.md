# An old copy of a disk counted as complete at its own address

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Only two replicas acknowledged writes. They and the nodes were killed. One returned with an empty disk, and the other with a copy from before its last start.
  Queries silently omitted 68 and 122 of 192 acknowledged points, and 75 with 8e01133.
- **Cause.** A seal or a restore that all replicas answer needs a majority of complete disks. It counted the copy as one. Its older start token was no proof,
  because a crash during a start, or a full disk, leaves that on an intact disk too.
- **Fix.** A start saves its token in the checkpoint, and then records that in the config store. A disk whose checkpoint lacks the recorded token is rebuilt, as an empty one is, and a restore counts it as lost.
  The ranges stay unavailable with `possible_data_loss`. With the original disk and `attest`, all 192 points returned.
- **Tests.** `TestScenarioTakeoverWaitsWithALostDiskAndACopyFromAnEarlierStart`, `TestCopyFromAnEarlierStartIsRebuiltAtTheRegisteredAddress`, `TestPlanCountsACopyFromAnEarlierStartAsALostDisk`.
  `TestInterruptedRestartIsNotAnOutdatedCopy` and `TestDiskThatHadNoSpaceForItsStartIsNotAnOutdatedCopy` cover the intact disks.
- **Cost.** One more transaction at each start of a replica, and a field of format version 4.
  Once a copy from the last start has started, its original counts as the old copy. It keeps its records, but with a majority of such disks a takeover waits for `attest`.

**Open.** A copy that was made since the last start still counts: `TestScenarioTakeoverWaitsWithALostDiskAndACopyFromTheLastStart` is an expected failure, and a real run lost 13 of 192 points.
The surviving disks are then those of a cluster that crashed before the lost writes. Refusing that seal would also block the recovery from a power loss that destroys one disk.

A start before `finalize` or on a full disk records no token. A restore knows only the tokens in its checkpoints.
Those could be 5 s old, so each running replica now saves a recorded token at once (`TestSavedStartOfAnotherReplicaIsSavedAtOnce`).
