# A restore never finished if its ranges had the marks of many producers

**Found by** an independent tester (a model), who checked the [larger records of ranges](../api/many-producers-fail-resends.md) against etcd's limits. No release had the bug.

**Symptom.** With `--ranges 128`, 1,500 runs of `phasordb import` each stored one small file. After the coordinators had lost their disks, `phasordb restore` repeated
`etcdserver: request is too large` until it was stopped, and so did the next one. The cluster could not start.

**Cause.** A restore stored 115 keys in each transaction, whatever their size. etcd accepts 1.5 MiB, and a record can have 28 KiB.
The compaction of root keys had the same fault in a test: it checked the size of a transaction only after adding a key, which can have 1 MiB.

**Fix.** Both begin a new transaction before a value would take it beyond 1 MiB.

**Tests.** `TestRestoreStoresLargeRangeRecords` and `TestCompactionRewritesKeysWhoseLargeRecordsRemain`. In the case above, the restore now succeeds.
