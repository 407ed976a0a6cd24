# A node that had paused rejoined in a group without a running replica

**Found by** an independent model tester. The name of a drained group was freed before its new replicas started, and a node paused for 3 s. It then owned no range, and its journal could never be sealed.

**Cause.** After a seal, a node chose the least used group, and [did not probe it](../history/partitioned-node-changes-group.md).

**Fix.** It keeps its group while that is available, so only the coordinator moves it. If its group is being drained, it probes the others as at a start.

**Test.** `TestSealedNodeDoesNotRejoinInAGroupWhoseReplicasAreDown`.
