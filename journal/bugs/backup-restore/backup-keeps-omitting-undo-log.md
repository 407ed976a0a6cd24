# Backups kept omitting an undo log after its repair

**Found by** an independent tester (a model).

**Symptom.** The object of an undo log was missing during one backup. After it was restored, later backups succeeded without it, and the undo failed in a cluster that was opened from them.

**Cause.** The previous backup's roots counted as complete, although a backup may omit what only an undo needs.

**Fix.** Only the trees of the previous backup count as copied. Each backup looks for all objects of the undo logs in the destination.

**Test.** `TestBackupGainsAnUndoLogThatThePreviousOneOmitted`.

**Cost.** Each backup reads the upper tree nodes of all deletions that can be undone (not timed).
