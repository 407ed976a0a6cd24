# Pauses of live hosts delayed the takeover from lost ones

**Found by** the run of `grid-sites` on virtual machines that lost up to half of their CPU time to other tenants.

**How it showed.** Healthy nodes were sealed repeatedly, and a lost site was then detected after 2 s instead of 0.4 s. At 256 nodes, the detector used 0.8 cores of a coordinator.

**Cause.** One backoff applied to every node. Four pauses in a second raised it to eight times the longest lag, and it fell to zero whenever the lags ended for 2 s. Every report caused an observation of all nodes, and a lag above 50 ms anywhere made each replica report 100 times a second.

**Fix.** Each host has its own limit, from the pauses that it has survived. A silent site or rack gets almost none of that. Reports and observations are paced. [The decision](../../decisions/stolen-cpu-time.md) has the options and the figures.

**Tests.** `TestScenarioHostsLoseCPUTimeToOtherTenants`, and `pauses_test.go` in `internal/control/failure`.

**Cost.** The loss of a host that pauses is detected about 250 ms after its longest pause. The first long pauses of a host can still get it sealed.
