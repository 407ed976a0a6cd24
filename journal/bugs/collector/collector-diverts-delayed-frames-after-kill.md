# After a kill, delayed frames of a correct clock enter the overlap streams (open)

- **Found by** an independent tester (a model).
- **Symptom.** A collector restarted 1.6 s after a kill, and its first frames were 2 s late. 110 to 147 frames went to `overlap1`. None was lost.
- **Cause.** The used times of up to 3 s before a kill are not saved. A late first frame with such a time looks like a clock that went back.
- **Attempt.** Revising the decision once the frames catch up still diverted 52 to 60, which had their numbers by then, and was not kept. Holding frames until the decision would let a second kill lose them.
  A full fix needs the used times to be saved before each write.
- **Test.** The expected failure `TestDelayedBurstAfterAKillStaysInItsStreams`.
