# A local cluster's restore returned before a node listened again

- **Found by** an independent tester (a model), as one unexplained test failure. A developer (a model) repeated it on a saturated host.
- **Symptom.** `TestChangesNeedTheirScopesAndAreAuditedThroughARestore` got "connection refused" after its restore, in 2 of about 120 runs.
- **Cause.** Every node exits after a restore. `localcluster` waited for readiness, which ignores a process that is down, and only then checked for such processes. A node that was started between the two steps passed both. No server is at fault.
- **Fix.** During a restore, a process that is waiting for its restart fails the readiness check itself.
- **Test.** The same test, repeated, and `TestRestoreIsNotReadyFromTheExitOfANodeUntilItListens`.
