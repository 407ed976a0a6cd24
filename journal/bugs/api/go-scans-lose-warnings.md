# `ScanExcursions` lost the warning `expired`, and `Join` that of missing status words

**Found by** an independent model tester. The second was a lead from reading the code.

**Symptom.** A period with a sag had expired, and `ScanExcursions` returned no excursion and no warning. `WithoutFlaggedSamples().Join` logged nothing where the other methods log `flagged_samples`.

**Cause.** The search replaced the receiver of its executor's warnings, and never restored it. `Join` had no receiver.

**Fix.** The search restores it, since the commit "Report conflicts by default in the Go client", and `Join` logs that warning.

**Tests.** `TestRetentionRules/ScanExcursionsWarns`, `TestJoinLogsUncertainFlags`.
