# A full journal stopped all replicas of a group

- **Found by:** an independent tester (a model).
- **Symptom:** with disks of 256 MiB, the default `--quota` and an object store outage, all three replicas exited with ENOSPC, again after each restart.
  After node crashes, the cluster did not recover when the object store returned.
- **Cause:** the space for segment files was reserved against `--quota` alone. A rewrite checked only the amount by which its file exceeded the
  records, although those keep their space until their log files are empty. Every failed write was fatal, and a replay needed the same rewrites.
- **Fix:** the directory limit is the smaller of the quota and the disk. A rewrite reserves its whole file. Without space, the segment is read from
  its records, and is rewritten once the file fits. ENOSPC from a creation, write or rename is a refusal (`vfs.ErrDiskFull`). Any failed sync stays fatal.
  The [levels](../../../docs/internals/resources.md#a-full-disk) leave the last space to what flushes, seals and replays need.
- **Tests:** `TestWritersLeaveSpaceForSegmentFilesOnADiskBelowTheQuota`, `TestRewriteWithoutSpaceIsPostponed`,
  `TestRecordThatDoesNotFitIsAcknowledgedOnlyAfterItIsResent`, `TestScenarioDisksFillAtRandomDuringCrashes`.
- **Cost:** on a disk below `--quota`, nodes flush and wait earlier, as they do with a matching `--quota`. A replay from records is slower than one from files.
