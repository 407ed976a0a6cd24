# A replica filled its disk, and could not start again

- **Found by:** an independent tester (a model).
- **Symptom:** a replica with 96 MiB and larger peers exited with ENOSPC under plain writes. After all flushes, each start still failed on `checkpoint.tmp`.
- **Cause:** nodes watched only the emptiest majority. The small replica refused appends, and then copied the same records by repair, which had no
  limit. Both a start and a deletion must first write the checkpoint.
- **Fix:** repair has the limit of appends. Without space it asks only for the freed spans, which free the replica's incomplete segments.
  Nodes flush for a member with a smaller quota. The file `reserve.tmp` holds space for the checkpoint against other programs.
- **Rejected:** admitting writes by the fullest member, with which one disk would stop its group. Deleting released segments before the checkpoint is
  durable, with which a restore could need a deleted segment.
- **Tests:** `TestRepairLeavesFreeSpaceAndStillAppliesFreedSpans`, `TestScenarioSmallDiskFillsWhileTheMajorityServes`,
  `TestScenarioDisksWithoutFreeSpaceRestartSealReplayAndFree`, `TestScenarioNodesFlushForTheSmallestDiskOfTheirGroup`.
- **Cost:** 4 MiB on each replica that holds records. One small disk makes the nodes of its group flush up to every 10 s. No format changes:
  earlier releases delete `reserve.tmp` at their start.

## Without a reserve

An earlier release leaves no reserve, and a replica that has held no record for 10 s has none.

- **Fix of the start:** a checkpoint that does not fit is deferred. The replica seals and serves reads, and writes no record before that checkpoint.
  The same holds for a running replica, which exited if the checkpoint after another member's replacement did not fit. A disk that needs a new ID, or follows a restore, must still have room.
- **Tests:** `TestScenarioReplicaStartsOnAFullDiskWithoutASpaceReserve`, `TestReplicaThatStartsWithoutSpaceForItsCheckpointSealsAndStoresNoRecord`.
- **Still open:** such a replica frees nothing until its disk has room for `checkpoint` and `freed`. `TestKnownIssueFullDisksWithoutASpaceReserveStayFull` is an expected failure.
  With no free block, something must be destroyed before anything is recorded. If that is a segment, a restore from the old checkpoint lacks its records, and a crash leaves a gap that
  no replica can explain. If it is the old checkpoint, a crash makes the disk count as lost, on all members at once. Both exchange a refusal of writes for a possible loss.
