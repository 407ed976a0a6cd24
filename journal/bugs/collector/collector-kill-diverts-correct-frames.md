# After a kill, frames of a correct clock went to the overlap streams

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** While another device's frames waited for a configuration, a kill and a restart stored 127 frames under `overlap1`.
- **Cause.** The downtime was measured from the marker, which holds the arrival of the oldest waiting frame. Every clock then seemed to have gone back.
- **Fix.** `times.json` records the time of its writing, and the downtime counts from the later of the two.
- **Test.** `TestKillWhileFramesWaitDivertsNoFrameOfACorrectClock`.
- **Cost.** One more key in `times.json`, which earlier releases ignore.
