# A slow journal group kept its load

**Found by** the developers, with `grid-sites` on 108 machines.

**Symptom.** With a site lost, one group fell behind by 30 s. One of its four remaining replicas had lost 58% of its CPU time, and also served replays. The other groups had room.

**Cause.** Nothing compared the groups. Rewrites for replays were exempt from admission on every replica. And the detector sealed the nodes that got the least of the slow replica, whose seals then waited for it too.

**Fix.** An overloaded group empties some of its nodes into the groups with room, a replica with late appends paces its rewrites for readers, and a congested group's nodes are not sealed for their commits.
[The decision](../../decisions/overloaded-groups.md) has the measurements and the failed attempts. Shedding for a full quota made a run on separate machines worse, and was removed.

**Tests.** `TestScenarioSlowGroupShedsItsLoad`, `TestRewritesForReadersTakeHalfOfAProcessorWhileAppendsAreLate`, `TestUnequalCommitsInACongestedGroupSealOnlyANodeWithASlowPathOfItsOwn`, and the workload `slow-group`.

**Cost.** Two fields and one role in a node's status. The emptied nodes are idle for at least a minute. In a congested group, a node whose commits alone fail is sealed after 10 s instead of 1 to 2.
