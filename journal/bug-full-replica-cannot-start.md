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
- **Limit:** a disk with no free block and no reserve, as an earlier release leaves it, needs room for one checkpoint before the replica starts.
  A replica without records has no reserve either, unless it has seen its disk become almost full.
