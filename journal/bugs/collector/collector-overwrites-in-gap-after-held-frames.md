# A collector overwrites another's frames in a gap that follows waiting frames

- **Found by** an independent tester (a model), on real processes. Release 8e01133 overwrites the whole gap.
- **Symptom.** One of two collectors received a device's first frames, and then none for 3 s, in which the clock went back. It replaced the other's frames of the last 0.6 s of that gap.
- **Cause.** The gap was measured between batches. The first frames had waited 1 s for their configuration, so it appeared shorter, and its end was not compared.
- **Fix.** A gap includes the time for which the preceding frame can have waited.
- **Test.** `TestStepInAGapAfterHeldFramesOverwritesNothing`.
