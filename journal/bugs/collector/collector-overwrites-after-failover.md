# A collector replaced frames after a failover with a clock step

- **Found by** an independent tester (a model), while checking an unreleased fix.
- **Symptom.** Devices sent 4 s to one collector, and repeated those times to the other. (a) One or two of 25 devices lost the last frame of the 4 s. (b) If the cluster was down meanwhile, each lost 2 to 118 frames.
  The previous release lost all 200.
- **Cause.** (a) A silence was measured between batches, so it omitted the delay of the frame before it. (b) Both backlogs were compared before either was written, and neither collector had seen a repetition.
- **Fix.** (a) The end of a silence includes the tolerance for delays. (b) is open.
- **Attempt.** Comparing every late batch again after its write made the test of (b) pass. But with two real collectors of 300 devices, neither spool became empty in 97 s, and one reached 230 MiB.
  Without the change, both were empty 26 s after the start and 40 s after a restart (one run each, on 4 cores). A full spool loses frames, so it was not kept. A conditional write was not tried.
- **Test.** `TestSilenceIncludesTheDelayOfThePrecedingFrame`, and the expected failure `TestSimultaneousBacklogsOfDifferentRepetitionsBothSurvive`.
