# A replay stayed on nodes that could not reach its journal group

**Found by** an independent tester (a model). The nodes of one journal group were cut off from the replicas of another, and inherited ranges from one of its nodes.
Queries of those ranges failed for the whole run, although another node could have replayed them.

**Causes.** The coordinator took a flush of any range of a node as progress of its replay. And it moved a stalled replay to the lightest nodes, which could be cut off too.

**Fix.** Only a change of a pending range is progress. A slow replay from another journal group moves to the nodes that write to that group, if there are any.

**Cost.** Such replays are spread over fewer nodes. They still stall for 15 s before they move.

**Tests.** `TestOnlyAFlushOfAPendingRangeIsProgressOfAReplay`, `TestEvacuatePrefersTheJournalGroupOfTheReplay`.

**Open.** While the partition lasts, rebalancing hands ranges back to the cut-off nodes, and each of those stalls for about 16 s until it moves again.
No fix was tried. `TestScenarioRebalancingAvoidsNodesThatCannotReachTheJournalGroup` shows it.
