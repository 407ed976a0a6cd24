# A nearly full store blocked flushes or checkpoints

- **Found by:** an independent model tester.
- **Symptom:** a store that refused large objects and accepted one byte delayed flushes by 38 to over 90 s. With space for a flush but not for a checkpoint, it stayed synchronized, and no checkpoint succeeded.
- **Cause:** the other nodes voted with a probe of one byte. Each repetition of the join erased the failures that they had seen. The failed uploads of checkpoints and of copies were not recorded at all.
- **Fix:** every upload records its failure, and only the beginning of a join erases that. The voters upload as many bytes as were refused. A joining store leaves at its first refusal, without a vote.
- **Test:** `TestScenarioNearlyFullStoreLeavesAndDelaysNoFlush`.
- **Cost:** up to three uploads of at most 32 MiB for a vote. A node of release 0.5.0 still votes with one byte.
- **Later:** [a shorter retention frees a full store](full-store-cannot-be-freed.md).
