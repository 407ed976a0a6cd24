# Correct frames between two wrong timestamps went to the overlap streams

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** One frame in 4 s had a timestamp 7 s ahead. Of 1,200 frames, 746 went to `overlap1` instead of 4.
- **Cause.** The frame that met the first wrong time counted as a repetition, and the gap up to the second as frames that another collector could have.
- **Fix.** The gap before a time to which the clock jumped over used times does not count as missed. A restart forgets those jumps, and a jump over unused times is not recorded,
  so wrong timestamps with varying offsets can still divert frames. None is lost.
- **Test.** `TestFramesBetweenWrongTimestampsStayInTheirStreams`.
