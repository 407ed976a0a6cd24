# A repetition fills a gap, and another collector's stalled write replaces it

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** Collector A was cut off from the cluster, and had frames that B missed. The clock then went back across them, and only B received that. Up to 850 of B's 1,250 frames at those times were lost.
- **Cause.** B took the repetition for a backlog, and wrote it to the device's own streams. A's outstanding writes arrived after B's second comparison.
- **Fix.** The frames stay in `overlap1` if the repeated frame before the gap has other measurements than the stored one.
- **Test.** `TestRepetitionAcrossAGapSurvivesAStalledWrite`.
- **Open.** A step directly into the 3 s after a kill has no such frame, so it looks like a backlog. `TestStepIntoTheTimesAfterAKillSurvivesAStalledWrite` is expected to fail.
- **Attempts.** Both passed that test. Neither was kept, because each harms a single collector with a correct clock after a plain kill.
  - Filling those times only after an equal copy of a stored frame sent 131 of 500 delayed frames to `overlap1`, on real processes.
  - Writing such frames to both the device's streams and `overlap1` stored the whole backlog twice (`TestBacklogAfterAKillOverwritesNothingAndFillsTheGap`).

  Until the stalled write arrives, a step and a backlog give the collector the same frames and the same query results. Only a conditional write would let the stalled write yield.
