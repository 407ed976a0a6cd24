# A valid frame of `publish` has channels of two runs (open, W110)

**Found by** an independent model tester: 25 of about 370,000 station frames, in runs with faults.

**Symptom.** Two collectors receive different values for one time, and the preferred run arrives later than the other, but within the `wait`. While nodes were paused in turn, 6 of 5,226 frames
of stations without a placement key were valid and mixed, and 454 in a second run on saturated processors. No frame of a station with a key was mixed, and none without the pauses. The stored frames become whole once both writes are acknowledged.

**Cause.** A write is atomic only for each stream. The range of one channel has delivered the preferred value, while that of another has delivered the other run, and waits for a takeover. The frame is then due, and has a value for each channel.

**No fix without a change of the protocol.** A subscription delivers the writes of runs as ordinary writes, and omits a version that loses. If the preferred run reaches one range first, and only the other run has reached the second,
the publisher receives one value for each channel, exactly as for a whole frame. Flagging a station in which only some values were replaced would miss that case, and would flag each correction of a single channel.
A query of the conflicts before each frame would wait for the same takeover. Events would have to name their run.

A placement key does not exclude it: a session can decide one stream of a write from its history, and send another only after a read.

**Test.** `TestKnownIssueValidFrameMixesTwoRuns`.
