# A node took the fence of a killed restore for a checkpoint

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](restores-share-a-generation-number.md).
- **Symptom.** A restore is killed between its fence and its checkpoint. A second one accepts an outdated copy of the object store. Nodes that still name the original store
  then run on it instead of exiting. `backup-data` succeeds, and the backup loses all 5,000 points that the copy lacks.
- **Cause.** Both restores choose the same generation number. `listCheckpoints` accepts any entry with that number, and a fence has no generation ID.
- **Fix.** It ignores fences.
- **Test.** `TestStoreWithOnlyAFenceOfTheGenerationIsRefused`.
