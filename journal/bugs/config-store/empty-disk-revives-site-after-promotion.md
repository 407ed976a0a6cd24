# One empty machine gave the cut-off site a quorum after a promotion

**Found by** an independent model tester. North was cut off, and south was promoted. One machine of south then started with empty disks while the other two were silent.
North answered a query with 0 of 1,600 acknowledged points, and acknowledged writes that were later lost.

**Cause.** Only the survivors' disks record a promotion. The empty coordinator recovered from the three of north, under its former member ID.

**Fix.** A recovery needs a witness: a disk among the other three that proves that it was never fenced. [The decision](../../decisions/current-history.md) has the options, the cost and the case that remains.

**Tests.** `TestRecovery`, `TestCheckWitnesses`, `TestCopyOfADirectoryIsNoWitness` and `TestFormerHistoryRegainsNoQuorum`. `TestRecovery` used to require that an empty or old disk recovers alone. It now requires that it waits, and that it continues once a witness answers.
