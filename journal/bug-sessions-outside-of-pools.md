# Channels and selections took memory without a total limit

- **Found by:** a design review (a model). It was shown only in unit tests.
- **Symptom:** one connection to an aggregator could start 4,096 sessions in one owner. Each of 512 subscriptions could keep every stream of a node, at 300 bytes each.
- **Cause:** the limit of channels was for all owners together, and selections had none.
- **Fix:** a connection has at most 16 sessions in each owner. The subscriptions of a node select at most 4,194,304 streams together.
- **Tests:** `TestProducerHasFewSessionsInEachOwner`, `TestSessionsShareALimitOfSelectedStreams`.
- **Cost:** a node with 40,000 streams serves 104 subscriptions to all of them. Further ones get `overloaded`.
