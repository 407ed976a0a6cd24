# The explorer hid the warnings of quantities

**Found by** an independent model tester.

**Symptom.** During a backfill without status words, `per_unit("pmu/V")` showed the filler as its minimum without a warning, although the API had one. Unpaired times and expired points were hidden too.

**Cause.** The page picked the kinds of warnings that it knew, separately for streams and for quantities. It looked for conflicts only in the first header, which an expiry can take.

**Fix.** Each trace keeps all its warnings, and one function shows every one that the plot does not express itself.
The Frequency view had a similar mistake: any warning of its whole windows hid those of its first, partial one. That was found by reading, and has no test.

**Cost.** A live plot of a quantity of two devices can warn of the newest times that only one has delivered.

**Tests.** `TestPlotOfAQuantityHasItsWarnings`, `TestPlotShowsExpiredPeriod/QuantityWithConflicts`.
