# A busy group kept no flushes for an absent store

- **Found by:** an independent model tester.
- **Symptom:** the retention of flushes ended as soon as it began. The loss of the remaining store then lost acknowledged writes, although the journals had space.
- **Cause:** it ended at a third of the quota, and a group that flushes for its quota uses more than that without any retention.
- **Fix:** it ends [shortly before a write would be refused](../../decisions/flushes-during-an-absence.md). It now also ends for a replica with a smaller quota, and when the rewrites fall behind, both of which it had ignored.
  Its end frees the checkpointed flushes at once. It had needed a checkpoint of the latest flush, which a failed store cannot give.
- **Tests:** `TestScenarioBusyGroupRetainsFlushesWhileItHasSpace`, `TestScenarioRetainedFlushesYieldToWhatWaitsForARelease`, `TestFlushRetentionLastsWhileTheJournalHasSpace`, `TestEndOfTheRetentionReleasesFlushesWithoutAFurtherCheckpoint`.
  `TestScenarioRetainedFlushesYieldToTheJournalQuota` has a quota of 40 KiB instead of 96 KiB, so that the retention ends at the same use, with less space left.
- **Cost:** the replicas rewrite more segments, and an outage of etcd during the retention has less quota left.
