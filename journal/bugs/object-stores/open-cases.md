# Open cases of object stores

An independent model tester listed them from the documents. Each was examined by reading only, and none was fixed then. The conditional put [is fixed now](conditional-put-is-not-atomic.md).

| Case | What was considered | Why it stays |
| --- | --- | --- |
| An incomplete copy replaces the store at the same URL | The new checks of the head and the membership | They refuse a copy without those. With them, every reply equals that of a [damaged original](../../decisions/incomplete-store-copies.md), on which nodes must run. No fix is possible |
| A node of 0.4.0 collects after a rollback of etcd | New nodes could store a foreign marker, which suspends that collector | Not built. The deletion is in released code, and also happens before the first new node starts. The marker would stay after a rollback to 0.4.0 |
| A proxy delivers an answered flush transaction after a rollback of etcd and a collection | A node could report the revision of its last flush with its pins, so that the collector notices the rollback | Not built. A duplicate needs an open journal, so this takes a node that runs through the rollback without noticing it |
| The conditional put is not atomic | Each writer stores its copy before its link, so a later listing shows both competitors. All writers could refuse a head with a diverged copy | Not built. On a correct store, the copy of a loser would then block the winner until a restore. Two concurrent probes would reveal SeaweedFS 4.16, but cost each start 1 s on 4.18. |
| The only store runs on an old copy of its volume for a while, and then returns | A listing of the checkpoints after each upload | Not built: a node has no checkpointed revision to compare with. Checkpoints fail meanwhile, but flushes commit with their objects on the wrong volume, and are released after the return |
| A listing of 2,100 objects on SeaweedFS had a further name | A request of an earlier subtest that arrived late | Each subtest waits for its requests and ends with an empty listing. The cause is unknown |
