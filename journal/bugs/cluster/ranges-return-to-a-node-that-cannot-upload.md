# Ranges returned every 30 s to a node whose uploads of trees failed

- **Found by** an independent tester (a model), on real processes. It was a regression of [an earlier fix](../storage/flush-failure-never-clears.md), and in no release.
- **Symptom.** The object store accepted a node's probes and refused its trees. The node received ranges about every 32 s and lost them 2 s later. It reported `flush_failing` for under 3 s at a time, and the alert needs 30 s. No write failed.
- **Cause.** A probe ended each failure at once.
- **Fix.** Until a flush succeeds, each further failure lasts for a backoff of 4 s to 4 minutes.
- **Cost.** After a long fault, the node can stay without ranges for 4 minutes.
- **Test.** `TestIdleProbeEndsRepeatedFailuresAfterABackoff`.
