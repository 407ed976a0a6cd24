# A damaged expiry clock stopped the retention

**Found by** an independent tester (a model), as a lead. With a damaged `expiry-clock` and a restart of all nodes, no point expired, and only the log said so.

**Cause.** That object was the only record of the confirmed time. If it was missing instead, nodes trusted their wall clocks.

**Fix.** The clock has two objects, and a node repairs either from the other. If both are damaged, no evidence bounds the wall clocks, so only an operator can
confirm them. The status then has the problem `expiry_late`.

**Cost.** Twice the requests for the clock.

**Test.** `TestExpiryClockAdvancesOnlyByElapsedOrConfirmedTime`.
