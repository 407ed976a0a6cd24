# A leading coordinator that was cut off stopped all rebalancing

**Found by** a developer (a model), in a simulation of single failed links.

**Symptom.** While the leader could not reach the replicas, a restarted node received no ranges, although two other coordinators had no fault.
The same happened while it could not reach the nodes.

**Cause.** Its lease shows only that the leader reaches the config store. Without the reports of a journal group it excludes every node of that group,
and without a connection to a node it can request no handoff.

**Fix.** The leader resigns after 10 s of either condition. It stays if the nodes cannot commit to that group either, because no successor would do better.

The first fix needed most nodes to be unreachable. An independent tester (a model) showed that one suffices to leave that node without ranges, so a node that its peers reach now counts too.

**Cost.** No coordinator leads for up to 3 s after a resignation. If all are cut off, they lead in turn.

**Tests.** `TestScenarioRangesAreBalancedWhileACoordinatorCannotReachTheReplicas`, `…TheNodes`, `…OneNode` and `TestOutageOfAJournalGroupIsNoCutOff`.
