# An audit entry went to an old copy of the store

- **Found by:** an independent model tester.
- **Symptom:** the only store ran on a copy of its volume without the last checkpoints. A deletion took effect, and its entry was gone when the right volume returned.
- **Cause:** uploads of the audit log and of saved points did not read the checkpointed revision, so that they would work without the config store. A node's mirror lacks it, so any copy passed.
- **Fix:** both read it. The audit log waits 500 ms for that, and then uses the last known revision for 5 s.
- **Test:** `TestUploadFailsWhileAStoreRunsOnAnOldCopy` now has those objects, and a silent config store. In the tester's script, the deletion is refused.
- **Cost:** one read of etcd and one listing for each object of the log. Without a quorum, one in each 5 s waits for 500 ms, and a copy with the last revision that the node knows still passes.
