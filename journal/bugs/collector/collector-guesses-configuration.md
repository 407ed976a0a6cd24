# The collector and import decoded frames with a guessed configuration

- **Found by** an independent tester (a model).
- **Symptom.** One lost CFG-2 datagram, or a restart, during an announced change stored a minute of currents as voltages, over the correct points of a second collector.
  Frames that waited until a stop, or by reading for 70 s, got the previous configuration. At 5,000 streams, frames were discarded after waiting 28 s.
- **Cause.** Waiting frames got whichever configuration was the latest when the wait ended, if their size fitted.
- **Fix.** Frames form segments between the points at which a change can occur, and a segment is decoded only on the evidence that docs/internals/collector.md lists.
  Other frames are kept in files for an import, and waiting frames survive a clean restart. Reading a set bit as "before the change" was rejected: a device that sets
  it after the change, and whose first configuration frame is lost, sends the same sequence. Judging by the continuity of values was rejected as another guess.
- **Test.** `TestFramesAreDecodedOnlyWithAKnownConfiguration` and the other tests of its file, and the property test `TestEachReceivedFrameIsStoredCorrectlyOrKeptUndecoded`.
  In 3,000 seeds of that, with a quarter of the UDP configuration frames lost in most, no value was wrong and 1.5% of 16 million frames were kept undecoded.
- **Cost.** Frames that the guess decoded correctly by chance now need an import. After a gap or a forward clock jump above 5 s, frames wait for the next configuration.
  A UDP device's frames are delayed by 1 s after a new configuration. A device that never repeats its configuration is not decoded after such a gap.
