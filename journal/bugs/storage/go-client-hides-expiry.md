# Most queries of the Go client did not report expired points

**Found by** an independent model tester, from the manual. Only two scans had the warning, unless the program installed an observer.

**Cause.** The other methods have no result for warnings, or did not watch the pages.

**Fix.** Each method that returns warnings has `expired`. Any other fails if its interval starts in an expired period, as it does when its flagged samples are uncertain.
One without a start asks for the data that remains, and would otherwise always fail under any retention, so it logs the warning. `WithExpiryObserver` restores the previous results.

**What remains.** A client of 0.4.0 cannot be told, and an expiry before format version 5 was not recorded.

**Test.** `TestChangesOfRetention/GoClientReportsExpiry`.
