# A late repetition across a gap is not compared a second time

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** Two collectors missed a second of frames. During an outage, the clock repeated it twice, and one collector missed the first repetition. The other's frames of that repetition were replaced in `overlap1`.
- **Cause.** The second comparison took a frame at an assumed time to be in the device's own streams unless it differed from a point there. A late frame is in `overlap1`, even without such a point.
- **Fix.** It compares every frame that the own streams do not have with the overlap streams.
- **Test.** `TestLateRepetitionInAGapThatAnotherCollectorReplacesIsStoredAgain`.
