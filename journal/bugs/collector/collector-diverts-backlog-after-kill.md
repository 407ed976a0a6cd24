# A backlog goes to the overlap streams after a kill of the collector

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** A concentrator's whole backlog went to `overlap1` after a kill, or if it began with a copy that the collector did not recognize.
- **Cause.** The 3 s after a kill count as used, so they started a repetition, which keeps its overlap number across the gap. Both rules are guesses.
- **Fix.** The collector records the times that it only assumes to be used. A frame at one is compared with the device's streams, and is stored there unless it differs from a point.
- **Cost.** After a real step of the clock, a repetition fills gaps that no collector has filled. Such a write has the limits of every comparison between redundant collectors.
- **Tests.** `TestBacklogAfterAKillOverwritesNothingAndFillsTheGap`, `TestBacklogOverwritesNoOutstandingWriteOfTheKilledCollector`, `TestBacklogInAGapThatAnotherCollectorReplacesIsStoredAgain`.
- **Open.** With a write-only token, or during an outage of the cluster, the backlog stays in `overlap1`: no comparison then excludes another collector's frames, and the cluster has no conditional write.
  `TestBacklogWithoutATimelyComparisonFillsTheGap` is expected to fail.
