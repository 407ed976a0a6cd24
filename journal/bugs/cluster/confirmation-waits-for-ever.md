# One idle node could keep all nodes from flushing

**Found by** an independent tester (a model).

**Symptom.** After a restart of the nodes, none flushed or replayed, so writes stopped once the buffers were full. The trigger was a node without
ranges in a journal group without a majority, or one failed link between two nodes.

**Cause.** The first confirmation of the object store needs the node of the oldest open journal, its group's majority, and an answer from the node of every other open
journal. Nothing sealed a journal that blocked it. A group without a majority reports no failure, and a suspicion seals only an owner.

**Fix.** A node reports what its confirmation waits for. If no node is confirmed although the store works, the leader seals the blocking journals after 5 s: older ones
that cannot confirm, or else the smaller side of the oldest node's failed links. The oldest node repeats its attempt at such a seal, before the sealed node rejoins.
Skipping a silent node was rejected, because it may have confirmed another copy of the store. Only a seal keeps it from flushing there.

**Cost.** A takeover of the sealed node's ranges. A journal in a group without a majority stays an unfinished takeover until that group returns. `NodeStatus` has
a new field. A node of an earlier release counts as confirmed, so the rule applies once all nodes are upgraded.

**Tests.** `TestScenarioNodesReplayWhileTheGroupOfTheOldestJournalIsDown`, `TestJournalsThatBlockTheFirstConfirmationAreSealed`.
