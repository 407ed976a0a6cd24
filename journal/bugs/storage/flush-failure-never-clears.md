# A node without ranges reported a flush failure until its restart

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A node handed off all of its ranges while its uploads failed. 70 s after the object store had recovered, it had no ranges and reported `flush_failing`.
- **Cause.** Only a flush ended the failure. A node without ranges attempts none, and a node that reports a failure receives no ranges.
- **Fix.** A successful write probe ends the failure of a confirmed node that has nothing to flush or to replay.
- **Test.** `TestProbeEndsAFlushFailureOnlyIfNothingRemainsToFlush`.
