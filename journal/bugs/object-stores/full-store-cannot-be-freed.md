# A shorter retention did not free a full store

- **Found by:** a model, as the limit of [an earlier fix](nearly-full-store-blocks-flushes.md) (known issue S77).
- **Symptom:** one of two stores was full. After a shorter retention, the other one shrank, and the full one never joined again.
- **Cause:** a store receives deletions only after a checkpoint, and a checkpoint only after a join, which needs space.
- **Fix:** a store that refuses a large upload after a failed join loses those missed deletions [whose data the cluster no longer has](../../../docs/internals/site-stores.md#a-full-store).
- **Rejected:** applying all missed deletions. They include the catalogs of the store's own checkpoint, and objects that a compaction has replaced, so it would have stopped being a second copy.
- **Test:** `TestFullStoreLosesOnlyTheDataThatTheClusterHasDeletedAndThenJoins`. With real processes and two S3 servers, the full store fell from 10.2 to 3.5 MB, and was synchronized 12 s after the command. Before, it had not joined after 150 s.
- **Cost:** a restore from that store before its return finds damage in the expired periods. A store that refuses uploads for another reason loses the same objects.
- **A bug of that fix,** which an independent model tester found: points that only the undo log had counted as gone. After the loss of the other store, their undo failed. The undo log now counts too, which the same test and the script show.
- **Limit:** a rule that keeps statistics frees nothing, because the store lacks those. Neither does an object that also has the metadata list, or points of a stream with a longer retention.
