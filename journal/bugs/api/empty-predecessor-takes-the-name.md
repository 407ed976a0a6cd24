# A replaced coordinator with an empty directory took the name from its successor

**Found by** an independent tester (a model), on real processes.

**Symptom.** The former machine started with an empty or damaged directory while its successor was down. It joined, and the successor then exited at each start.

**Cause.** Only the former machine's disk recorded that its address had been replaced. Without it, the start equaled the procedure for a replacement.

**Fix.** A successor records the address that it replaces in etcd, and a coordinator at that address exits, unless it has the successor's own disk.
A deliberate return there now needs the file `reclaim-name`, which the message names.

**Limit.** A replacement by release 8e01133 left no record, and a restore of the config store keeps none.

**Test.** `TestSuccessorRestartsAfterItsPredecessorStartedWithAnEmptyDirectory`.
