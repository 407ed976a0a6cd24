# A killed node lost a minute of an actor's first reads

**Found by** an independent model tester, as what remained of an [earlier fix](exports-missing-from-audit-log.md).

**Symptom.** A job read 1,024 streams one by one. A second later, the audit log had 279 of them, so a kill erased all evidence of the others.

**Cause.** A first read beyond the actor's rate was treated as a repetition, and waited for the flush of each minute. The one object a second that the rate permits had only a single read.

**Fix.** The first such read reserves the actor's next token, and all delayed first reads are queued with it. Their streams then count as known, so a job that cycles over many streams no longer writes an object each second.

**Cost.** No reply waits longer, and the bound on objects is the same. Such an object can have 257 entries instead of one.

**Test.** `TestFirstReadsBeyondTheRateAreStoredWithinASecond`.

## Repeated reads remain

Letting every read wait for its entry loses nothing. It was measured with 7,200 reads, which are two hours of one dashboard, on a directory:

| | Added to a read | Objects | A query of the log by `actor` |
| --- | --- | --- | --- |
| Repetitions are delayed | 0.003 ms | 5 | 2 ms |
| Every read waits | 2.1 ms | 7,200 | 330 ms |

The latency would be acceptable, but not the objects: at that rate, a query of one month of one dashboard takes 2 minutes, and `verify`, data backups and the join of a store also list all of them.
Merging them needs deletions. The format promises none, and those three and release 0.5.0 read what they have listed. The journal and the config store would each need a new kind of record.
