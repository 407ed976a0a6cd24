# A kill of the collector loses the frames that wait for a configuration

- **Found by** independent testers (models), on real processes. Release 8e01133 does not make these frames wait.
- **Symptom.** A kill lost a UDP device's first burst of 24 frames 2.5 s later. It also lost the first 2 to 7 s of a connection to a device that answers no second request.
- **Cause.** Only a clean stop saved waiting frames. The burst waited because its configuration frames had later timestamps, and could have overtaken it.
- **Fix.** Each batch interval appends the waiting frames to the unsynced file `UUID.held`. Released frames leave it after their batch is mirrored.
  The first new frame, and no restored one, decides whether the clock has kept running.
  With 16 restarts in 60 s, 24 devices lost 829 frames that were over 0.3 s old. With the fix and 15 restarts, they lost none.
- **Test.** `held_mirror_test.go` of package `acquisition`.
- **Cost.** While 1,000 devices waited for 10 s, the collector used 4.2 s of CPU time instead of 2.3 s (one run each).
  A kill within a batch interval of the release can also store a copy under `overlap1`.
- **Open.** Restored frames are kept undecoded if the kill came within 1 s of the first configuration frame, and no data frame was known to follow it.
  Saving that configuration regardless passed `TestFramesBeforeTheFirstConfigurationAreDecodedAfterAKill`, but decoded the frames before a change with the configuration after it.
  Restored frames within 3 s of the saved times [need a comparison](collector-diverts-backlog-after-kill.md), and otherwise go to `overlap1`: `TestRestoredFramesStayInTheirStreamsWithoutReadAccess`.
  Both tests are expected to fail.
- **Also open.** An independent tester (a model) killed the collector again, 0 to 1.5 s after it had released 1.5 s of restored frames. They went to `overlap1` in 5 of 5 runs, in 3 of them as a copy. After 3 s, none did.
  Their spooled batch names `overlap1`, and only the killed process knew that its times were assumed. No fix was tried, because saving those times changes the spool's format.
  `TestRestoredFramesStayInTheirStreamsAfterASecondKill` is expected to fail.
