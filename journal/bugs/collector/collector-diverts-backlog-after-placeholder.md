# A backlog that corrects the frame before its gap goes to `overlap1`

- **Found by** an independent tester (a model), on real processes. Release 8e01133 stores the gap in the device's streams.
- **Symptom.** A device sent 5 invalid placeholders, omitted 200 frames, and later sent all 205 as a backlog. They went to `overlap1`. One wrong timestamp within a backlog diverted its remaining frames. No frame of the gap was lost.
- **Cause.** A repeated frame with other measurements before a gap counts as a step of the clock.
- **Open.** Without that rule, [another collector can replace the frames](collector-fills-gap-with-repetition.md). `TestBacklogThatCorrectsThePrecedingFrameFillsTheGap` and `TestBacklogThatContainsAWrongTimestampFillsTheGap` are expected to fail.
