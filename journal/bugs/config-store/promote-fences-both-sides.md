# A promotion from a machine that reached both sides of a partition fenced all coordinators

**Found by** an independent model tester. The command promoted a coordinator of the side that was not in its `--etcd`, and failed after 26 s. Neither side served until the link returned.

**Cause.** The command also asks the voters that its endpoints list, because `--etcd` can name a single one. It took all that answered for survivors, although they did not reach each other.

**Fix.** It refuses, before any fence, if a majority of the voters runs without a quorum. The status already used that rule to withhold the command, and both now take it from the plan.
Keeping to `--etcd` would not have sufficed: the command would still reach the other side's replicas, and exclude none.

**Test.** `TestRunningMajorityIsNotFenced`.
