# The retention deletes points early if all clocks are fast

**Found by** the developers (models), and still open. A node that starts with a fast clock, which a majority of its journal group shares, deletes points before their time.

**Cause.** The cutoff is the earliest of those clocks, and of the node's monotonic clock since its start.

**Why it stays.** Servers that restart with clocks a year ahead observe the same as servers that were stopped for a year, after which the points must expire.
Asking more servers would narrow the case, but one slow clock anywhere would then stop all expiry. That was not built. The guarantees now name this dependence on clocks.

**Test.** `TestScenarioRetentionKeepsPointsAfterARestartWithFastClocks`, which is expected to fail.
