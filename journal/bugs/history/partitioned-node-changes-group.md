# A node that was cut off from its journal group rejoined in another, and delayed requests

**Found by** an independent tester (a model), on real processes. It was a regression of [this fix](../config-store/node-joins-stopped-group.md).
One of four nodes cannot reach its own group, but reaches the other. In 3 of 6 runs, requests waited 15 to 26 s. No acknowledged write was lost.

**Cause.** After its journal was sealed, the node treated its group as down, and joined the other. It then received ranges that it had to replay from the unreachable group.

**Fix.** Only the first journal of a process avoids a group. A group that has sealed a journal runs, so the node keeps selecting it, and receives no range.
No request then waited 1 s, in 2 runs.

**Limit.** A node that starts during such a partition still joins the other group. It is then like any node that cannot reach a group other than its own: it can receive ranges that it cannot replay. No fix was tried for that.

**Test.** `TestNodePartitionedFromItsGroupDoesNotRejoinInAnother`.
