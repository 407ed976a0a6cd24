# Correct frames between two wrong timestamps went to the overlap streams

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** One frame in 4 s had a timestamp 7 s ahead. Of 1,200 frames, 746 went to `overlap1` instead of 4.
- **Cause.** The frame that met the first wrong time counted as a repetition, and the gap up to the second as frames that another collector could have.
- **Fix.** The gap before a time to which the clock jumped over used times does not count as missed.
- **Second fix.** A jump over unused times looks like lost frames, so offsets that varied still diverted frames. Such a jump now counts once a frame continues the earlier sequence to within half a period.
  Of 1,000 random sequences with three wrong timestamps that were 1.1 to 9.1 s ahead, about 60% diverted a correct frame before, and about 1% do now.
- **Open.** A jump of up to 1 s is not recorded, because a reordered datagram looks the same. A restart forgets all jumps. No frame is lost.
- **Tests.** `TestFramesBetween…` and `TestWrongTimestampSoonAfterARepeatedTimeDivertsNoOtherFrame`. `TestFramesBetweenWrongTimestampsWithinTheReorderWindowStayInTheirStreams` is an expected failure.
