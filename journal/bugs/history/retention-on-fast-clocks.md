# The retention deleted points early if all clocks were fast

**Found by** the developers (models). A node that started with a fast clock, which a majority of its journal group shared, deleted points before their time.

**Cause.** The cutoff used only those clocks, and the node's monotonic clock since its start.

**Fix.** Servers that restart with clocks a year ahead observe the same as servers that were stopped for a year, so neither year counts. The cutoff is also bounded by
a stored time, which advances on monotonic clocks, and to the wall clocks only when an operator sets the retention. A gradual catch-up was rejected: with a lasting error,
it deletes early too. Storing the time in the settings was rejected, because each update would invalidate the tickets of running calls.

**Cost.** Each stop of all nodes delays the expiry by its length and up to two minutes, until the retention is set again. Each node reads one small object a minute, and for each expiry.

**Open.** The object needs format version 4: `TestScenarioRetentionKeepsPointsWithFastClocksBeforeTheFinalization`.

**Tests.** `TestScenarioRetentionKeepsPointsAfterARestartWithFastClocks`, `TestExpiryClockAdvancesOnlyByElapsedOrConfirmedTime`.
