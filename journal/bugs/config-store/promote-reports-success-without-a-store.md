# `promote` reported success although the only synchronized store was lost

**Found by** an independent model tester.

**Symptom.** One site's store was absent, and the other site was then lost with its store. The command printed `Every range is served` and exited with 0, but no query of a flushed stream was answered.
The status named the store 25 s later.

**Cause.** The command accepted the first status without unavailable ranges. The nodes had just opened new journals, and report an unreadable store only after several failed probes.

**Fix.** It also waits until one node has confirmed the object store for its present journal, and has no failing read. Otherwise it prints the critical problems after 30 s, and fails.

**Test.** `TestPromoteFailsUntilTheObjectStoreOfTheLostSiteReturns`.

**Cost.** A successful command takes longer by the confirmation. A node that has kept its journal is trusted until its next probe, so a store that failed seconds before the command can still go unnoticed.
