# A flush gave up an undo log that was only unreadable

**Found by** two independent testers (models).

**Symptom.** While the object with a range's undo directory was missing, one more deletion in that range made all earlier ones permanent. `verify` then found no damage, and restoring the object did not help.

**Cause.** A flush read a damaged directory as empty, and replaced it by one with only the new page. The expiry of the oldest deletion likewise dropped a damaged directory or first page with all its later deletions, and the retention did not record its erasure in them.

**Fix.** Only `--drop-damaged` gives up such a part. Any other flush that must change it fails with `data_loss` for that range. The mutations of the deleted streams are then deferred, and those of other streams are applied. An undo, a snapshot or a backup first tries to apply them, so it works as soon as the object is restored.

**Test.** `TestDeletionsCanBeUndoneAsSoonAsTheirLogIsRestored`, `TestDeletionWaitsBesideAnUnreadableUndoLog` and `TestExpiryKeepsTheLaterDeletionsOfAnUnreadableUndoLog`. `TestRetentionKeepsAnUndoLogWhoseDirectoryIsDamaged` now also requires the refusal.

**Cost.** The retention and the undo expiry of that range wait for the repair. Before `finalize`, so do its flushes, once it has a new deletion.
