# `restore --replace` after a rollback of etcd forgot the nodes that were down

- **Found by** a review of the code by a model, and reproduced on real processes.
- **Symptom.** etcd returned to a copy from before a node joined, and that node was down. After the restore, the status did not list it.
- **Cause.** [The saved nodes](../backup-restore/restore-forgets-down-nodes.md) were registered only in an empty config store.
- **Fix.** They are also registered if the replaced state does not descend from the base of the restore.
- **Test.** `TestReplacedConfigStoreGetsTheSavedNodesOnlyAfterARollback`.
