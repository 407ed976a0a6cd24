# A restore freed the flushes that the journals retained for an absent store

- **Found by:** an independent model tester.
- **Symptom:** a store is absent, and a node restarts. The config store is restored without a loss, and the other store is then destroyed. The second restore lacks the writes of the ended journal, and says that the journals have kept them.
- **Cause:** a restored state had only the journals to which a range refers, and a replica deletes every other one.
- **Fix:** if the flushes have a second copy, the restored state keeps every journal of its base that a disk has. The coordinator deletes them when the retention ends.
- **Test:** `TestScenarioRestoreKeepsTheRetainedJournals`.
- **Cost:** those journals keep their space through a restore, within the usual limits of the retention.
