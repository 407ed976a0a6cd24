# A repetition fills a gap, and another collector's stalled write replaces it

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** Collector A was cut off from the cluster, and had frames that B missed. The clock then went back across them, and only B received that. Up to 850 of B's 1,250 frames at those times were lost.
- **Cause.** B took the repetition for a backlog, and wrote it to the device's own streams. A's outstanding writes arrived after B's second comparison.
- **Fix.** The frames stay in `overlap1` if the repeated frame before the gap has other measurements than the stored one.
- **Test.** `TestRepetitionAcrossAGapSurvivesAStalledWrite`.
- **Open.** A step directly into the 3 s after a kill has no such frame, so it looks like a backlog. `TestStepIntoTheTimesAfterAKillSurvivesAStalledWrite` is expected to fail.
