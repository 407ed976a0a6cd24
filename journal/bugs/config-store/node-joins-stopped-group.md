# A starting node joined a journal group whose replicas were down

**Found by** an independent tester (a model). The node committed nothing until the group returned, although another group ran. No acknowledged write was lost.

**Cause.** `placement.ChooseGroup` knew only the cluster state, which does not say whether a replica runs.

**Fix.** Before it opens its [first journal](../history/partitioned-node-changes-group.md), a node with a choice asks the group of its rank for a majority. If that fails for 5 s while at least half of the groups run, it joins one of those.
If fewer run, it keeps the group of its rank: that is also how the start of a whole cluster looks, and all nodes would join the first group to answer.
On real processes, 2 of 4 nodes joined the stopped group before, and none does now. The coordinator had moved two nodes back 3 s after that group returned.

**Cost.** With several groups, a node's first journal opens one round trip later, or 5 s later if its group is down. Nodes that started without a group move to it until it has 75% of its share.

**Tests.** `TestStartingNodesAvoidAGroupWhoseReplicasAreDown`, `TestNodesThatStartBeforeTheirReplicasSpreadEvenlyOverTheGroups`.
