# A healthy cluster logged that an undo log is damaged

- **Found by** an independent tester (a model), on real processes without a fault.
- **Symptom.** While snapshots were deleted under a load with deletions, nodes logged "a part of an undo log is damaged" at ERROR at least 3 times in 40 s. `verify` found no damage, and the undos were correct.
- **Cause.** `treewalk.Walker.HintDifferences` walks the roots of a deleted snapshot, whose objects may already be collected. `treeload.LoadUndoBlob` logged each missing blob, whatever its caller.
- **Fix.** The loaders of this walk, which already ignores damage, do not log it.
- **Test.** `TestHintsOfACollectedSnapshotLogNoDamage`.
