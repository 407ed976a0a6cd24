# A replay disconnected a receiver that read steadily

**Found by** an independent model tester.

**Symptom.** At `--speed 1000`, a receiver of 60 frames a second lost its connection after about 40,000 of 90,000 frames, and the command never exited.

**Cause.** Each write had a deadline of 30 s, and Linux wakes a writer only when a third of its buffer is free.

**Fix.** Writes have no deadline: a live output already limits its backlog. A replay also closes its connection only once the send buffer is empty, because a later command of the receiver would reset it and discard those frames.

**Cost.** A receiver that stays connected without reading keeps the command running.

**Test.** `TestReplayWaitsForASlowReceiver`.
