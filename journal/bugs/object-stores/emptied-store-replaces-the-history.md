# An emptied store made the intact one lose the whole history

- **Found by:** an independent model tester.
- **Symptom:** one store was absent, and the other returned with an empty bucket. The absent one then joined it, or a restore preferred it. 0 of 320,000 points that both had held were readable.
- **Cause:** the head and the membership were checked only with two synchronized stores, so the emptied one received checkpoints. The join took its missing catalogs for damage and replaced the intact store's checkpoint. The restore compared only heads.
- **Fix:** every store is checked before each checkpoint, on the listing that numbers the link, and so is the single store of a cluster that lists none. A join checks its sources when it begins, after each omission and at its end.
  A restore omits a store without the membership, or the location object, that preceded its head.
- **Found on the way:** the required revision was 0 whenever the list had changed since the last checkpoint, which is true throughout a join. It is now 0 only for the store that has just joined, whose head must be that of the join.
- **Tests:** `TestLastSynchronizedStoreReceivesNoCheckpointAfterItWasEmptiedOrReverted`, `TestRestoreNeverSelectsAnEmptiedStore`. Both scripts read 320,000 of 320,000 points.
- **Cost:** one read for each checkpoint of a sole listed store; one listing fewer for each of several. A reverted sole store now needs a restore, where the nodes used to continue on it.
