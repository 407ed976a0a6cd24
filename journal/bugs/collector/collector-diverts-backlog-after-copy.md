# One duplicated frame sends a device's backlog to the overlap streams

- **Found by** an independent tester (a model).
- **Symptom.** A concentrator's backlog began with a copy of the last frame before its gap. All 360 frames went to `overlap1`, and the device's streams kept the gap.
- **Cause.** Only the last 256 frames were recognized as copies. An older one counted as a step back of the clock, and such a repetition keeps its overlap number across gaps.
- **Fix.** The collector keeps the fingerprints of the frames beside each gap for as long as the gap exists. A copy of one ends the repetition.
  Of the gaps before a restart, it knows only the one that a clean stop began.
- **Test.** `TestBacklogThatStartsWithCopiesStaysInItsStreams`.
