# Unknown lineage counted as descent

- **Found by:** an independent model reviewer, by reading.
- **Symptom:** none was seen. After 2,048 later writers, a returning store joined on a comparison of records alone. And an unreadable head was replaced because its revision was lower, so after a rollback of etcd the collector could delete the released flushes of the lost history.
- **Fix:** a join requires a proof. Besides the version vector, a store that has stayed synchronized since the returning store's head is one: each checkpoint that permitted a deletion is in its chain too.
  The replacement of an unreadable head suspends the collector, unless that head precedes the checkpointed revision. The collector looks for that marker again after its own checkpoint.
- **Rejected:** refusing every unknown relation. A few rolling restarts of a large cluster would have kept an absent store out for good.
- **Tests:** `TestJoinRefusesAHeadOfUnknownLineageWithoutACommonChain`, `TestReplacementOfAnUnreadableHeadSuspendsCollectionUnless…`, `TestCheckpointThatSuspendsCollectionPermitsNoDeletion`.
- **Cost:** one listing in each cycle that has work. Damage to both copies of a head usually needs an operator, who deletes `clusters/config-restored`.
