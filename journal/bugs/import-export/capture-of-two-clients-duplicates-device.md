# A capture of a device with two clients created an overlap device

- **Found by** an independent tester (a model).
- **Symptom.** Without the SYNs of both TCP connections, about 10 s of frames were also stored under `overlap1`, so a sag was found twice.
- **Cause.** Reassembly delays each such connection by 10 s, and the receiver recognizes a copy only within 256 frames.
- **Fix.** The import drops a frame that another flow had first, within at least 16,384 frames. Releasing a connection without its SYN at once was rejected:
  it would lose reordered first segments, and a lost segment causes the same delay.
- **Test.** `TestCaptureOfTwoClientsWithoutSYNsGivesEachFrameOnce`.
- **Cost.** One more hash for each imported frame.
