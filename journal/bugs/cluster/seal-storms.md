# Saturated processors got most healthy nodes sealed

**Found by** a reviewer (a model), in an audit of deleted tests, and in runs of the workload `overload`.

**Symptom.** With successive minorities that lagged by 1 s, the detector sealed 62 of 64 nodes. On saturated hosts, ranges stayed in replay, and queries and undos timed out.

**Cause.** Each takeover loads the successors, which then look late too. The detector only raised its tolerances, and had lost its bound on the number of seals.

**Fix.** Seals for lateness have a [budget](../../../docs/internals/failure-detection.md#seals). A fixed period would delay the takeovers of successive real faults.
So the budget is renewed when the owners have no lag, which shows that the earlier seals have removed their cause.

`overload --scale 0.25 --duration 75s` ran once with each build, on four cores. Its final flush got 11 of 16 healthy nodes sealed before, and 7 with the budget.

**Cost.** Once the budget is used, the takeover of a slow node waits for 10 s. That of a node which has exited, or is silent to its replicas, does not.
Those seals have no bound, so a host that withholds all CPU time from a node for 0.5 to 4 s still gets it sealed.

A [backoff](../../decisions/detector-backoff.md) has since replaced the budget and its unit tests.

**Tests.** `internal/control/failure/seal_storm_test.go`, and `TestScenarioSealsEndWhileEveryOwnerIsLate`, which now allows 6 seals instead of 36, and none in its last 20 s.

**Open.** A delay that all owners share still gets some sealed: `TestKnownIssueSaturatedHostsGetNodesSealed` is an expected failure. In eight simulated runs of 60 s, every owner
of 12 nodes ran for only 100 ms between pauses of up to 0.25, 1, 3 or 6 s. That caused 7 to 148 seals, and writes waited for at most 17 s.
