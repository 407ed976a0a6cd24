# A group that had lost its disks never recovered

- **Found by** an independent tester (a model).
- **Symptom.** A majority of a group restarted empty while the nodes kept running. The rebuild never ended. A later handoff replayed without end, and a later restore discarded 16,000 points that all replicas held.
- **Cause.** Only the replicas knew which old records were released. A range without writes keeps its old flushed position, so its replay also began in that gap.
- **Fix.** While a majority of its group is rebuilding, a node flushes every 10 s, and advances its idle ranges too. The replicas free each journal up to the lowest flushed position of its ranges,
  after a checkpoint as for any free. A new journal for each node was rejected, because the idle ranges would still replay the old one.
- **Test.** `TestGroupWithOnlyEmptyDisksRecoversFromItsRunningNode`.
- **Cost.** Those flushes.
- **Limit.** By the code, the earlier records of a node that owns no range stay missing until it restarts or flushes a range.

`TestGroupWithOnlyEmptyDisksRecoversFromItsRunningNode` failed once with the race detector. It had read the records of the previous disks before the new ones registered,
and so destroyed the coordinators during the rebuild, which the restore rightly refused. It now waits for the registration first.
