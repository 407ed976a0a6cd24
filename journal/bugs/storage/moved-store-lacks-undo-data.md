# A store at a new URL was accepted without undo data or snapshots

- **Found by:** an independent model tester.
- **Symptom:** on a copy without the points of a deleted stream, the nodes ran, and the undo returned 0 of 100,000 points. A restore also accepted a copy without `snapshots/`.
- **Cause:** the check visited no undo log, and read only the first byte of each object. The restore checked only the ranges, and then recorded the location, which skips the nodes' check.
- **Fix:** both use one check of a copy, which covers the undo logs, the snapshots and the last blob of each object.
- **Tests:** `TestCheckOfACopyFindsEachMissingOrTruncatedObjectOfATreeOrAnUndoLog`, `TestRestoreAtANewLocationRequiresTheSnapshots`.
- **Cost:** two requests for each object instead of one.
