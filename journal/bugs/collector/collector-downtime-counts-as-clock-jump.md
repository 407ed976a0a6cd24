# A collector's downtime counted as a jump of a device's clock

- **Found by** an independent tester (a model), on real processes, who also fixed it.
- **Symptom.** After a kill with waiting frames and 12 s of downtime, the collector warned of a clock jump, and counted no missing frames. The points were correct.
- **Cause.** [Restored frames](collector-kill-loses-waiting-frames.md) have the time of the restart as their arrival.
- **Fix.** A step forward after a restored frame is a gap. A real jump forward at that position also counts as missing frames.
- **Test.** `TestDowntimeAfterRestoredFramesIsNoClockJump`.
