# A stopping node handed its ranges to nodes that could not serve them

**Found by** two independent testers (models).

**Symptom.** After SIGTERM, ranges went to the nodes of a journal group without a majority, or to a node without the config store. Their writes and queries
failed for as long as that fault lasted. SIGKILL caused no failure.

**Cause.** The node planned its own drain with an empty `placement.Planner`. Only the coordinators know the exclusions.

**Fix.** The node only marks its journal as draining, and serves until the leading coordinator has moved its ranges, as for `phasordb drain`. The leader
does that in a loop of its own, which the mark wakes. Letting the node poll its peers was rejected, because that would be a second test of eligibility.

**Cost.** A clean stop begins its handoff 50 ms later, or at the next round of a leader of an earlier release. Without a leader or an eligible node, it takes 5 s, and the
ranges then move by takeover. With an external etcd and no running coordinator, they no longer move.

**Tests.** `TestStoppingNodeServesItsRangesUntilTheCoordinatorNamesTheirTarget`, `TestDrainBeginsAtOnceAndSkipsAnExcludedNode`.
