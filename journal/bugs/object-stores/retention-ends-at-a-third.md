# A busy group kept no flushes for an absent store

- **Found by:** an independent model tester.
- **Symptom:** the retention of flushes ended as soon as it began. The loss of the remaining store then lost acknowledged writes, although the journals had space.
- **Cause:** it ended at a third of the quota, and a group that flushes for its quota uses more than that without any retention.
- **Fix:** it ends [shortly before a write would be refused](../../decisions/flushes-during-an-absence.md). It now also ends for a replica with a smaller quota, and when the rewrites fall behind, both of which it had ignored.
  Its end frees the checkpointed flushes at once. It had needed a checkpoint of the latest flush, which a failed store cannot give.
- **Tests:** `TestScenarioBusyGroupRetainsFlushesWhileItHasSpace`, `TestScenarioRetainedFlushesYieldToWhatWaitsForARelease`, `TestFlushRetentionLastsWhileTheJournalHasSpace`, `TestEndOfTheRetentionReleasesFlushesWithoutAFurtherCheckpoint`.
  `TestScenarioRetainedFlushesYieldToTheJournalQuota` has a quota of 40 KiB instead of 96 KiB, so that the retention ends at the same use, with less space left.
- **Cost:** the replicas rewrite more segments, and an outage of etcd during the retention has less quota left.

## One small replica ends it for all

This is known issue L50. A model's reading found it, and `TestKnownIssueReplicaWithASmallQuotaEndsTheSecondCopy` confirms it. No fix was built.

| Option | Why not |
| --- | --- |
| Let the small replica fill up | The group then has no spare replica for the whole absence. If a large one fails with the config store's quorum, as in the loss of a site, only the small one can end the retention, and it cannot tell that it is needed now |
| Let only the small replica free its records | A record can be on only that replica and one other. The restore would need to know which records still have a majority, which needs a new stored field |
