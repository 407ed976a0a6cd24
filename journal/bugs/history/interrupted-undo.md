# An interrupted undo did not finish

**Found by** an independent tester (a model).

**Symptom.** The undo of 10.4 million points took 5.5 s with 20 ms for each read. After a kill of the owner at 8.3 million, two attempts of 60 s restored no further point.

**Cause.** An undo stores no progress, and compared each leaf that was present again with two serial reads.

**Fix.** It compares 262,144 points in one scan. The tester's repeated undo then finished in 10 s (one run).

**Test.** `TestUndoPassesPointsThatArePresentInFewReads`.
