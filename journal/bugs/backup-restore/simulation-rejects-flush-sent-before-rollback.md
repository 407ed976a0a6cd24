# The simulation rejected a flush that was sent before a rollback

- **Found by** an independent tester (a model), with seed 20329 at f40f73e8 plus b462a1c7.
- **Symptom.** The check "no node serves a rolled-back state" failed 0.85 s after a rollback of etcd, although every node and replica had refused to start.
- **Cause.** The check was wrong. A node had sent a flush before the rollback killed it, and the network delivered that transaction to a restarted etcd member.
  Its guards held in the earlier state. The check took every new root as proof of a running node.
- **Fix.** The simulated etcd reports whether a transaction was sent before the last rollback. The check accepts the roots of those transactions, and of no other.
  No fault or schedule changed: the seed commits the same revision at the same time, and passes every later check, including those of the restore.
- **Tests.** `TestScenarioFlushThatCommitsAfterAnEtcdRollbackLosesNoWrite` delays such a flush. `TestCheckerRejectsARootThatIsSentAfterAnEtcdRollback` shows that a later root still fails.
