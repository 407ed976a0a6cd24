# A node reused a drained group without a checkpoint

**Found by** an independent tester (a model), by reading the code. It was not shown on real processes.

**Cause.** `announceGroup` saved no checkpoint for the group of the node's last journal. After a drain of that group and `drain --cancel`, the newest checkpoint
could still show the group as drained, and a restore does not inspect such a group.

**Fix.** The node omits the checkpoint only if no record of the group's replicas has changed since it chose the group.

**Test.** `TestGroupIsAnnouncedAgainAfterACanceledDrain`.
