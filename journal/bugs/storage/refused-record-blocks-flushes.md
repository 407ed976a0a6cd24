# A refused record blocked the flushes that would free the disk

- **Found by:** an independent tester (a model).
- **Symptom:** another program left 10 MiB on one replica's disk, and a second replica was killed. No node flushed, and every write got `journal_full` for the 75 s observed.
- **Cause:** the replica refused records that already had sequence numbers. A flush starts with a record that closes the segment, which cannot commit behind them.
- **Fix:** after a refusal, the replica answers heartbeats for 500 ms, and then closes the connection. If the next connection names a commit index
  below the refused record, the group needs this replica, which then stores the records in flight in its last free space. Writers need no change.
- **Rejected:** accepting every record that fits. A replica with a small disk would then be completely full by the time that its group needs it.
- **Tests:** `TestFullReplicaAcceptsARefusedRecordOnlyIfThatStaysUncommitted`, `TestScenarioRecordInFlightDoesNotBlockTheFlushOfAFullJournal`.
- **Cost:** those records wait for at least 500 ms.
- **Limit:** if a node's records in flight fit on no majority, even in the reserves, it flushes only once other nodes' flushes or an operator have freed space.
