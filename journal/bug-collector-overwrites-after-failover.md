# A collector replaced frames after a failover with a clock step

- **Found by** an independent tester (a model), while checking an unreleased fix.
- **Symptom.** Devices sent 4 s to one collector, and repeated those times to the other. (a) One or two of 25 devices lost the last frame of the 4 s. (b) If the cluster was down meanwhile, each lost 2 to 118 frames.
  The previous release lost all 200.
- **Cause.** (a) A silence was measured between batches, so it omitted the delay of the frame before it. (b) Both backlogs were compared before either was written, and neither collector had seen a repetition.
- **Fix.** (a) The end of a silence includes the tolerance for delays. (b) is open. It needs a conditional write, or a second read of every backlog, which was not tried because it could keep a large one from draining.
- **Test.** `TestSilenceIncludesTheDelayOfThePrecedingFrame`, and the expected failure `TestSimultaneousBacklogsOfDifferentRepetitionsBothSurvive`.
