# After 64 gaps, reordered frames went to the overlap streams

- **Found by** an independent tester (a model).
- **Symptom.** After 64 losses of UDP frames, a frame that was 42 ms late was stored under `overlap1`, in 50 of 50 cases.
- **Cause.** At its limit, the set of used times filled its smallest gap, which was that of the frame in transit.
- **Fix.** Only gaps over 10 s before the current frame are filled. The set can grow to 4,096 intervals meanwhile.
- **Test.** `TestManyGapsAndWrongTimestampsNeitherDivertNorForgetFrames`.
- **Cost.** `times.json` is larger for a device with many wrong timestamps.
