# A starting node joins a journal group whose replicas are down

**Found by** an independent tester (a model). The node commits nothing until the group returns, although another group runs. No acknowledged write is lost.

**Cause.** `placement.ChooseGroup` knows only the cluster state, which does not say whether a replica runs.

**Open.** No fix was tried. A node would have to probe the groups before each journal, which delays every rejoin if a machine is silent, and makes nodes that
start before their replicas crowd into one group. `--journal-group` selects a running group.

**Test.** `TestStartingNodesAvoidAGroupWhoseReplicasAreDown`, an expected failure.
