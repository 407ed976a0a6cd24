# One replica was down, and the reboot of another machine blocked a takeover

- **Found by:** the developers, as a documented limit. An independent tester (a model) showed it on real processes.
- **Symptom:** replica C is down. Replica B and a node are killed, and start again. A majority runs, but the node's ranges stay unavailable until C returns.
- **Cause:** B's disk may be old, so B abstains. The seal could not rule out that B and C had committed a record that A lacks.
- **Fix:** B still abstains. A writer that loses C promises A and B, in its heartbeats, to commit nothing further with C. A's reply to the seal carries that promise,
  which replaces C's vote. The writer counts C again once both have confirmed the withdrawal, or once C's key in etcd has changed, which voids the promise.
- **Rejected:** a position that a clean shutdown records in etcd, which does not cover a crash. An exclusion that is stored only in etcd, with which
  every broken connection would cost two transactions for each node, and could not end during an outage of etcd.
- **Tests:** `TestTakeoverCompletesWithAnExcludedReplicaAndAnOldDisk`, `TestScenarioTakeoverEndsWithOneReplicaDownAndAnotherRestarted`, `TestScenarioExcludedReplicaReturnsAfterAnotherHasFailed`, `TestSealWithAnExclusionKeepsAcknowledgedRecords`,
  `TestExcludedMemberCountsOnlyAfterAllOthersHaveConfirmedTheWithdrawal`, `TestUnconfirmedExclusionIsVoidedOnlyWhileTheJournalIsOpen`, `TestDecideSeal`.
- **Cost:** a member that returns counts one round trip later. If A has failed meanwhile, and C has not restarted since its exclusion, writes wait 0.3 s and
  for one transaction, and so for etcd. Nothing is stored. Earlier releases ignore the fields, and their seals wait as before.

## Still open: the node does not outlive the failure of C

The node fails before it has noticed that C is gone, which takes 2 s if C's host is silent. B restarts, and C stays down.

| | History 1 | History 2 |
| --- | --- | --- |
| Record r | It is never sent. | B and C store it, and the node acknowledges it. A's copy is lost with the node. |
| B's disk | Intact | A copy from just before r |

A, B and etcd hold the same bytes in both. An end before r is right in the first, and loses a write in the second. Only a commit that waits for all three replicas,
or for etcd, would tell them apart. `TestScenarioTakeoverEndsAfterTwoReplicasAndTheNodeFailAtOnce` is an expected failure.
