# After a restore, the flushes had no second copy

- **Found by:** an independent model tester.
- **Symptom:** while the other store rejoined or was absent after a restore, the replicas freed flushes that only the restored store had.
- **Cause:** a restore empties the list of stores, and only the transition from two self-sufficient stores to one began the retention.
- **Fix:** the restored state retains flushes if its base had two such stores, or retained them. The join ends that, and so does a node that has only one store.
- **Test:** `TestScenarioTwoStores`, "the loss of the restored store before the other has joined loses no write".
- **Cost:** the journals free nothing from a restore until the end of the join, within the usual limits of the retention.
