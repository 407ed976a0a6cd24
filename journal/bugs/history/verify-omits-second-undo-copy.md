# `verify` missed damage in the second copy of an undo log

**Found by** an independent tester (a model), who flipped every fifth byte of each object in turn. `verify` exited with 0 for 36 offsets, all in the second
copies of a directory and a page.

**Cause.** It read a second copy only after the first had failed. Nothing told a damaged copy from the absent one of format version 3.

**Fix.** The flag 16 of a root, from format version 4, says that the whole log has second copies. `verify` then reads both, and `--drop-damaged` writes both again.
A log that began before version 4 has its first copies checked, and gets the flag once it has been empty.

**Test.** `TestDamagedSecondCopyOfAnUndoLogIsReportedAndReplaced`.
