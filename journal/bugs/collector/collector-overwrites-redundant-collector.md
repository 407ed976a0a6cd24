# After a clock step, a collector overwrote the points of a redundant one

- **Found by** an independent tester (a model).
- **Symptom.** One of two collectors missed some frames, and the device's clock then went back. Its repeated frames replaced 20 to 256 frames that the other had stored.
- **Cause.** It took the missed times for unused. It made no lookup for a step of up to 2 s, and only one for a larger step, although the other collector's backlog arrived later.
- **Fix.** A repetition keeps its overlap number across gaps. Frames in a silence, late frames and overlap frames are compared at each write. A late write of repeated times is compared again after 2 s.
  Sending every frame of a silence to the overlap streams needs no query, but was rejected: a concentrator whose latency rises looks the same. Without a conditional write, a gap below 0.3 s
  can still hide a step, and a write that stalls after its comparison can still replace a frame.
- **Test.** `dispatcher_test.go` of package `acquisition`. `TestStepThatAShortGapHidesOverwritesNothing` and `TestWriteThatStallsAfterItsComparisonOverwritesNothing` show the remaining cases.
- **Cost.** A backlog needs working queries, and is read if another collector has stored its times. Unacknowledged frames stay in memory as well as in the client.
- **Attempts at the remaining cases.** Neither was kept.
  - Comparing every batch passed the test of the short gap. But one device's failed lookup then stopped the frames of all (`TestFailedLookupOfOneDeviceDelaysNoOtherDevice`).
  - Sending the frames of a silence to `overlap1` without a comparison passed the test of the stalled write. It also diverted the frames of a correct clock in `TestEachReceivedFrameIsStoredCorrectlyOrKeptUndecoded`.

  No comparison can close the second case. A write can stall for longer than any delay of the other collector's verification, which has by then discarded its frames.
  That needs a conditional write, or separate streams for each collector.
