# Retained flushes refused writes while the config store had no quorum

- **Found by:** a model, in a review of each way in which the retention of flushes could hold up a write (known issue S94).
- **Symptom:** one of two stores was absent, and the journals held 45% of the quota in flushed records. In an outage of the config store, writes then stopped after the other 55%.
- **Cause:** only a transaction could end the retention.
- **Fix:** a replica that has used 80% of its quota for 1 s frees those records itself. It first writes the file `retention-ended`, and a checkpoint without the flag. It commits the end once it can, also after a restart.
  A restore says that the journals have the flushes only if no replica's checkpoint denies that.
- **Rejected:** also acting on the replica's directory. One slow replica would then end the second copy for all, although no write waits for it.
- **Test:** `TestScenarioRetainedFlushesYieldWithoutTheConfigStore`. `TestRestoreNoticesARetentionThatOnlyOneReplicaHasEnded` has the restore's look at the other replicas.
- **Cost:** the second copy now also ends in that case, as it does with a quorum.
- **Limit:** without a quorum, nothing predicts the growth. A group that writes over 7.5% of its quota in 1.2 s can be refused until the records are freed.

## The script of the full store

A tester's script fills one of two stores, and requires an empty journal after 90 s. It still fails, and must: the store leaves within seconds, and the 71 KB that remain are the only second copy of that flush. The status says so.
Two copies of the script are as strict about what may be required. After the removal of the full store, the journal is empty in 6 s. After a shorter retention has let the store return, it is empty 0.5 s later.

## A bug of that fix

An independent model tester let a replica die with its file, and return during a later absence. It then ended that retention, with empty journals, and the loss of the other store lost 1,000 points.
The list of stores now counts its retentions, and the file, the transaction and the replica's own release apply to only one. The count of joins would not do, because a failed join raises it within one retention.
The scenario has the part `a_replica_returns_during_a_later_retention`.
