# A checkpoint with a permanent read error blocks all later ones (open)

- **Found by** an independent tester (a model), on real processes. It is a cost of [this fix](collector-deletes-flush-after-rollback.md).
- **Symptom.** While each read of the newest checkpoint returned `EIO`, no node saved another, and `retention` and `snapshot create` failed, in 2 of 2 runs.
  The status of the idle cluster showed no problem. 8e01133 replaced the object.
- **Cause.** A node compares its state with that checkpoint before it saves one. It replaces an object that it cannot decode, but not one that it cannot read.
- **Not fixed.** A node cannot tell a permanent read error from a temporary one, and the object can be the only evidence of a rollback of etcd.
  Ignoring the error could lose data, so no change was tried.
- **Repair.** Unless etcd was rolled back, move the object that the error names out of the store. Both commands then succeeded at once.
- **Test.** `TestSaveInHistoryReplacesAnUnreadableCheckpoint`, an expected failure.
