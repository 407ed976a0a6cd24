# The status omitted a full disk that held no records

- **Found by:** a developer (a model), in a run in which another program filled the replicas' disks.
- **Symptom:** after the flushes, writes got `journal_full`, but no problem named a replica.
- **Cause:** such a replica uses 0 bytes of a quota of 0, which counted as 0%.
- **Fix:** a reachable replica without a quota is `journal_full`.
- **Test:** `TestEmptyReplicaOnAFullDiskIsAProblem`.
- **Cost:** none.
