# A site that returned after a restore revived the former history

**Found by** an independent model tester, in three forms:

- Three endpoints of the former config store outnumbered the two restored ones, so every restored node and replica exited. An empty coordinator then gave the three a quorum, and queries returned 1,600 of 3,200 points.
- Four coordinators returned with their disks, resumed the former config store, and the restored ones joined it.
- After any promotion, one disk from before a restore kept every restarting coordinator out of a working quorum.

**Cause.** The coordinators, the other servers and `phasordb promote` each chose a config store by counting members. The coordinators also compared their lists of promotions first, which a restore empties.

**Fix.** `lineage.History` orders histories, and all three use it before they count. A running coordinator stops when a peer has a later generation. Lists of promotions compare only within one etcd cluster.
A node exits when its checkpoint meets a later generation in an object store, which it used to only report.
A further restore, which printed `Every acknowledged write is accounted for`, now reports each disk of an earlier generation that the last restore did not include.
The empty coordinator lacks a [witness](../../decisions/current-history.md).

**Cost.** Nodes and replicas no longer exit when etcd is rolled back to an earlier generation. They ignore those endpoints, as in an outage, until a restore begins.
One coordinator of a cluster that was opened from a copy of the object store, at an address in `--peers` or `--etcd` of the original, counts as a restore of the original.

**Tests.** `TestLaterGenerationOutranksMoreMembersAndPromotions`, `TestRunningMembersJoinALaterGeneration`, `TestLaterGenerationOutvotesAnyNumberOfEndpoints`, `TestPlanCoordinatorsContinuesTheLaterGeneration`, `TestCheckpointReportsALaterGeneration`, `TestPlanReportsADiskThatTheLastRestoreDidNotInclude` and `TestFormerHistoryRegainsNoQuorum`.

With a restore on other machines while the whole original cluster was paused, the resumed original still acknowledged writes after 100 s. It now stops after 4.7 s (one run each).
