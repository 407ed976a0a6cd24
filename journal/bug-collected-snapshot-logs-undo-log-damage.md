# A healthy cluster logs that an undo log is damaged (open)

- **Found by** an independent tester (a model), on real processes without a fault.
- **Symptom.** While snapshots were deleted under a load with deletions, nodes logged "a part of an undo log is damaged" at ERROR at least 3 times in 40 s. `verify` found no damage, and the undos were correct.
- **Cause.** `treewalk.Walker.HintDifferences` walks the roots of a deleted snapshot, whose objects may already be collected. `treeload.LoadUndoBlob` logs each missing blob, whatever its caller.
- **Fix.** None was tried, for lack of time to check one. The likely fix is a loader that does not log for this walk, which already ignores damage.
- **Test.** `TestHintsOfACollectedSnapshotLogNoDamage`, an expected failure.
