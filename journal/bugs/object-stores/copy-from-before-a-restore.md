# The only store accepted flushes on a copy from before a restore

- **Found by:** an independent model tester.
- **Symptom:** the store's server ran for 15 s on a copy of its volume from before the last restore of the config store. Flushes and checkpoints went there, and 1,600 of 6,400 acknowledged points were lost when the right volume returned.
- **Cause:** the copy had no checkpoint of the current generation, so it counted as a store that has lost only its checkpoints. A flush also skipped the comparison until the first checkpointed revision of a generation.
- **Fix:** checkpoints of only other generations prove a reversion. A flush requires a checkpoint of its generation from the start.
- **Test:** `TestOnlyStoreAcceptsNothingOnACopyFromBeforeARestore`. The tester's script reads all points.
- **Cost:** a restored cluster whose store loses all checkpoints of its generation, and keeps an earlier one, needs another restore. A node already refused to start on such a store.
