# Channels and selections took memory without a total limit

- **Found by:** a design review (a model). It was shown only in unit tests.
- **Symptom:** one connection to an aggregator could start 4,096 sessions in one owner. Each of 512 subscriptions could keep every stream of a node, at 300 bytes each.
- **Cause:** the limit of channels was for all owners together, and selections had none.
- **Fix:** a connection has at most 16 sessions in each owner.
- **Undone:** a limit of 4,194,304 selected streams for each node. An independent tester (a model) showed that 16 of 120 subscribers to 40,000 streams then
  received nothing, and that their retries took 2.6 cores. The limit of 512 subscriptions bounds that memory: 96 MB with 625 streams on a node, and 6 GB with 40,000.
- **Test:** `TestProducerHasFewSessionsInEachOwner`.
