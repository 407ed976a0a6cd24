# A flush to an old copy of a store was lost

- **Found by:** a model, while it fixed [flushes to empty volumes](flush-to-several-missing-volumes.md).
- **Symptom:** the only store ran for 25 s on a copy of its volume that was 25 s old. After the right volume had returned, 16 of 16 streams failed with `data_loss`, also after a restore. With the fix, none did.
- **Cause:** the check before a commit read only objects that an old copy has too.
- **Fix:** it also reads the checkpointed revision from etcd, and requires a head of that revision in each synchronized store.
- **Remains:** a copy that has the last checkpoint passes, because it has the cluster's whole history.
- **Test:** `TestUploadFailsWhileAStoreRunsOnAnOldCopy`. Two scenarios delayed the transaction of a flush by blocking all traffic to etcd, which now stopped that read instead. They block it after the read.
- **Cost:** for each commit, one read of etcd, and one listing in each store, concurrently with the read of its membership.
