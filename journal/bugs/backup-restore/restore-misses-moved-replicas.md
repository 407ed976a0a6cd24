# A restore missed replicas that had just moved

- **Found by** the simulation, which was then changed to avoid it, and shown on real processes by an independent tester (a model).
- **Symptom.** All replicas moved to new addresses and acknowledged writes, and the coordinators were lost within 10 s. The former machines answered the restore,
  which reported a complete result without 200 of 400 points.
- **Cause.** A restore asks the addresses in the object store's checkpoint, and a former disk cannot know that it was copied.
- **Fix.** A node counts a replica's acknowledgements only once that checkpoint has its address, and saves one if necessary. Read confirmations count at once, because a node
  needs one before it may write to the object store. Letting the replicas announce themselves to a restore was rejected: it finds only those that run.
- **Tests.** `TestScenarioRestoreAfterTheMoveOfAWholeGroupKeepsEveryWrite`, `TestAcknowledgementCountsOnlyOnceTheReplicaIsRecorded`, and a new random fault of the simulation.
- **Cost.** While the object store is down, a replica at a new address does not count toward a majority for writes. Each node reads one more checkpoint at its start, and reads or saves one after each move.
- **Limit.** A node that starts during such an outage must accept writes, so it relies on the flag `has_new_address` of format version 4. Before `finalize`, it assumes that every address is recorded.
  `TestRestoreAfterTheMoveOfAWholeGroupWithStartingNodesBeforeTheFinalization` is an expected failure.

## A rebuilt disk that counted as lost

If no checkpoint had the end of a rebuild, one further lost disk made the restore demand `--accept-data-loss`. From format version 4, a disk records that end in its file `identity`
before it commits it (`TestScenarioRestoreCountsADiskWhoseRebuildEndedAfterTheLastCheckpoint`). The simulation no longer accepts that refusal in a cluster that was created at this version.

## A copy whose original has served again

Seed 3651 of 4,000 failed the audit of the disks in the new fault. The restore had chosen the original, and its outdated copy later moved in as a complete disk.
A copy whose checkpoint has a lower start token than the member is now rebuilt, and waits unless the other complete members are a majority
(`TestMovedCopyIsRebuiltOnlyIfItsOriginalHasStartedSince`). Such a copy from before a restore is refused. That made the seed pass.
Earlier format versions have no token, so there the fault counts the copy as an old disk, as the other faults with copies do.
