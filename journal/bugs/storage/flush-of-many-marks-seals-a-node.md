# A flush with the marks of many producers got a healthy node sealed

**Found by** an independent tester (a model).

**Symptom.** 140 short-lived `Writer`s each stored one frame of 40,000 streams in 16,384 ranges on three nodes. The next flush stalled a node's commits for 206 to 363 ms, and the coordinators sealed it.

**Cause.** `freezeMarks` merged and sorted the marks of every changed range. It runs in the commit callback, on the event loop of the transport. A CPU profile showed 200 ms in it.

**Fix.** For a range with over 16 marks, `freezeMarks` only keeps a reference to the new ones. The next reader of that range merges them, normally `EncodeMarks` in the flusher, which holds the mutex for one range at a time.
The profile now has no sample in `freezeMarks`. On a shared machine, the case above had a seal in 3 of 3 runs before the fix, and in 0 of 4 with it.

If a flush commits no root for a range, for example because the range is unreadable, the flusher merges its marks before the next freeze. The first fix left that to `freezeMarks`.
That could stall commits, but changed no outcome, because every reader merges first.

**Tests.** `TestFreezeLeavesTheMergeOfManyMarksToTheirReader`, `TestMarksOfFlushesWithoutARootAreMergedBeforeTheNextFreeze` and `TestFlushMergesThePreviousMarksBeforeItsCommitCallback`.
