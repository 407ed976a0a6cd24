# Flushes during the absence of one store were lost with the other

- **Found by:** an independent model tester.
- **Symptom:** one store was absent, and the other was then destroyed. 16,000 of 32,000 acknowledged points were readable, with all replicas alive.
- **Cause:** a checkpoint in a single store released the journal.
- **Fix:** the journals [keep those records](../../decisions/flushes-during-an-absence.md) until they need the space.
- **Tests:** `TestScenarioTwoStores/the_loss_of_the_only_synchronized_store_loses_no_write`, `TestNoFlushIsReleasedWhileOnlyOneOfSeveralStoresIsSelfSufficient`, `TestScenarioRetainedFlushesYieldToTheJournalQuota`. The script reads all points.
  The tests that time a release without one store now end the retention as soon as it begins, and keep their limits.
- **Cost:** up to a third of the quota is not reclaimed while a store is absent or joining. It needs format version 6.
- **Limit:** an absence that exceeds that third.
