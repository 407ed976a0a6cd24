# A backup copied damage over an object of the previous backup

- **Found by** an independent tester (a model), who checked [the read-back of backups](backup-copies-damage.md). No release has it.
- **Symptom.** One leaf of an object was damaged in the destination, and another in the source. The backup succeeded, and the second leaf was then readable nowhere.
- **Cause.** The read-back found the first leaf, copied the whole object again, and checked only the newly reachable blobs.
- **Fix.** An object is copied again only if the previous backup provably does not reach it. Otherwise the backup fails with `data_loss`, and names it.
  Replacing only the damaged blobs was rejected: two nodes can repair one object at once, and one would undo what the other has verified.
- **Test.** `TestBackupOverwritesNoObjectThatThePreviousOneNeeds`.
- **Cost.** The operator must verify the cluster and delete such an object before the next backup succeeds.
