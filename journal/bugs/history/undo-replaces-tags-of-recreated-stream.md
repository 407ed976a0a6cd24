# An undo replaced the tags of a stream that a write had created again

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A deleted stream with `unit=V` was written with `unit=kV` while its undo ran. A query returned `kV`, and after the undo `V`.
- **Cause.** A step commits its root below the unflushed mutations. For points the later mutation wins, but for a description the earlier one does.
- **Fix.** Before its commit, a step adopts an unflushed description, or omits its own after an unflushed deletion of the stream. A description that arrives
  during the commit follows the undo, and a query that would see it waits for the outcome. Another flush before the step would only narrow the window.
- **Tests.** `TestScenarioUndoKeepsTheTagsThatAQueryHasReturned`, `TestUndoFollowsEarlierUnflushedMutations`, `TestReadWaitsForAnUndoOnlyAfterAConflictingDescription`.
- **Cost.** In that race, queries of the stream and listings of its range wait for one commit. After 10 s they fail with `unavailable`.
