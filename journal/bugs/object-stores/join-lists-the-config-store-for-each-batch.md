# A join took minutes with nothing to copy, and hours with little

- **Found by:** a run on separate machines, and an independent model tester.
- **Symptom:** with 65,536 ranges, a second empty store needed over 10 minutes, and a returning one joined at 7 ranges a second. Until then, the loss of a site lost data.
- **Cause:** each batch listed the whole config store at least twice, and saved a checkpoint. A batch that took over 2 s shrank to 32 ranges, which made that overhead dominant. Unchanged ranges counted too. One node did all walks and copies, and each step waited 1 s.
- **Fix:** [the cost of a join](../../decisions/cost-of-a-join.md).
- **Tests:** those of `internal/control/storesync/join_cost_test.go`, and `TestCollectorWaitsForTheRecordsOfARunningRead`.
- **Cost:** two RPCs. Each node can hold two objects of a join in memory. A garbage collection can wait for one read of the config store, and receives up to 16,384 more pins.
