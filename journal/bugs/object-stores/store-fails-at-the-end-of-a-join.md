# A store that had caught up could not replace the other one

- **Found by:** the model of the stores.
- **Symptom:** the only other store failed before the first checkpoint after a join. Flushes then waited for it, although the new store had every object.
- **Cause:** that checkpoint went to all stores, and the failing one cannot leave before it.
- **Fix:** if that store fails its test and its vote, the oldest node appends the checkpoint to the new store alone, and then excludes the other. That checkpoint permits no deletion.
- **Rejected:** the exclusion before the checkpoint. The model shows that the head of the only synchronized store then lacks a freed flush.
- **Tests:** `TestStoreThatLacksOnlyItsFirstCheckpointReplacesAFailingOne`, and a further transition in `TestSynchronizedStoresAreComplete`.
- **Cost:** none. It takes up to 5 s longer than another exclusion.
