# A collector replaces its own spooled frames after a kill and a clock step

- **Found by** an independent tester (a model), while tracing another tester's losses with two collectors that restarted often.
- **Symptom.** One collector restarted after 6 s while the node was paused, and was killed after 1.5 s of frames. The device then repeated those times. All 60 checked frames of the first repetition were in no stream, in 2 of 2 runs.
  The previous release lost 16 to 23 of them, in 3 of 3. A kill after 2.6 s, or a running node, lost none (one run each).
- **Cause.** Frames reach the spool up to 1 s before their times are saved. After a kill, only the 3 s after each saved interval count as used, which omits frames after a longer gap. Both repetitions then get one overlap number.
  The comparison with the stored points misses the first while both share a round, or its write is outstanding.
- **Attempt 1.** `addBatch` kept a recovered batch apart from one that intersects it, and the second waited for the first's write within a round. 5 of 6 runs still lost the frames.
- **Attempt 2.** With the same `addBatch`, `writeDeviceBatches` waited for the write of every recovered batch, and called `forgetHistory`. 3 runs lost nothing; 3 timed out on an overloaded host, as did runs without the change.
  It was not kept: one stalled write would delay the comparisons of all devices, and no time remained to measure whether a large spool still drains.
- **Fix.** After a kill, `loadSpooledTimes` reads the newest spool files, and `addUnsavedTimes` adds the times that `times.json` lacks. The reproduction lost nothing in 3 of 3 runs, and 60 frames without the change.
  Frames restored from a `.held` file ignore these times, because they can be copies of spooled frames.
- **Test.** `TestStepIntoSpooledFramesWithUnsavedTimesOverwritesNothing`, which restarts on the killed collector's spool, once and twice.
- **Open.** An independent tester (a model) showed that restored frames can therefore still replace spooled ones: 25 frames in 2 of 2 runs, as before the fix. No test shows that case.
- **Cost.** After a kill of the second release, which writes no `times.json`, the start reads the whole spool: 0.55 s for 405 MB from the page cache.
