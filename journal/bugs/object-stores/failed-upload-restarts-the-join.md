# Each failed upload made a join start again

- **Found by:** a model, from reading the code.
- **Symptom:** one failed copy made the joining store leave. A store without a checkpoint then had all its objects read again, at the rate of the copy. So a long join to a store with occasional failures could not end.
- **Fix:** a failed copy only repeats its batch. The check of the existing objects leaves a marker, so a later join only looks them up.
- **Not changed:** a failed upload of a flush still ends the join, and the next one walks the changed ranges again. The flushes in between have omitted the store, so its progress no longer holds.
- **Tests:** `TestFailedCopyDoesNotEndTheJoin`, `TestJoinAfterAnInterruptedOneReadsNoObjectAgain`.
- **Cost:** one object, from format version 6.
