# The first two seconds of a saturation sealed most nodes

**Found by** runs of `TestScenarioSaturationCausesFewSeals` with other seeds, of which 4 of 30 failed.

**Cause.** The backoff rose beyond 300 ms only once sealed nodes had returned.

**Fix.** Silences at four separate times within a second raise it to its maximum, which is now 3 s. [The decision](../../decisions/detector-backoff.md#the-start-of-a-saturation) has the numbers and the costs.

**Tests.** `TestSilencesAtSeparateTimesRaiseTheBackoffBeforeAnyNodeReturns`, and that scenario, which now passes for the seeds 1 to 60.
