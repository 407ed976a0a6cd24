# Flushes during the absence of a store

**Problem.** With one of two stores absent, a checkpoint in the other released the journal. The loss of that store then lost acknowledged writes, although every replica lived:
a script read 16,000 of 32,000 points. The outage of a site must still not stop the writes.

| Option | What it keeps | What it costs | Result |
| --- | --- | --- | --- |
| Release nothing until both stores have it | Everything | Writes stop when the quota is full, and stay stopped until an operator removes the store | Rejected: a lost site would stop the cluster |
| Keep the records for a fixed time within the 60 s of the reclamation | The last minute | Nothing | Rejected: a restore needs every record since the other store's head, so it would help only if both stores failed within a minute |
| Stop advancing the checkpointed revision | As the chosen one, with no new field | Nodes share checkpoints by that revision, and a store is checked against it | Rejected |
| Each replica keeps released segments until it needs their space | The most: the whole quota | The leader must keep sealed journals for as long as any replica might. Replicas would give up different records, and nothing would say whether a restore is still complete | Rejected |
| A flag in the list of stores, which any node ends | Up to 80% of the quota | That is not reclaimed within 60 s | Chosen |

Only the last was built. The exclusion sets the flag in its own transaction, so every state that has a checkpoint without that store has the flag too. The one release rule, which replicas and the leader share, stops advancing.
The restore needed no change: it returns each range to the head of the remaining store, and finds the later epochs on the replicas' disks.

**When it ends.** The first limit was a third of the quota, below the use at which flushes begin and would free nothing. But unflushed records count, so a busy group had no protection at all.
It now ends 5 s before the first refusal at the rate of the last second, between a third and 80% of the quota. It also ends 5 s before a write would wait for space in the replicas' directories, whose log has at most 4 GiB.
That rule first used their percentage, with a limit of up to 90%. A run on separate machines showed the mistake: if the disk limits the quota, writes wait from about 81% on. The replicas now report the bytes.
The flusher does not see the retained bytes, so it flushes no more often than without them. If the last store fails, the end of the retention still frees all that a checkpoint has. If etcd fails, [the replicas end it](../bugs/object-stores/retained-flushes-refuse-writes-without-a-quorum.md).
A node also ends it for a drain of a group and for a group that has lost a majority of its disks, because both wait for a release. It does not begin again during the same absence: the records in between are gone.

**What remains lost.** Once the flag has ended, the flushes of the whole absence are in one store. No design can avoid that with bounded journals and continuing writes.
Undos, preferences and snapshots are not in the journal, so the restore still needs `--accept-data-loss`, and says what the journals have kept.

**Measured.** The script reads 32,000 of 32,000 points. In `TestScenarioRetainedFlushesYieldToTheJournalQuota`, with a quota of 40 KiB, no write takes over 100 ms. With 96 KiB, which the simulated writers fill in a minute, the retention ended at 58% to 72% in 25 seeds, because their bursts raise the predicted rate. The replicas' work for the kept segments was not measured at full load.
