# A pause of the nodes failed the deletions of a `Writer`

- **Found by** an independent tester (a model), in a test of the [refusal of unaudited operations](deletion-without-audit-entry.md), which introduced it.
- **Symptom.** All nodes were paused for 4 s, and the object store worked. A `Writer` without a retry timeout failed its pending deletions with `needs an audit entry`, and stored its later writes.
- **Cause.** The pause counted toward the 3 s for which the object store may make no progress.
- **Fix.** That time is counted in timer ticks of 100 ms, so a pause adds at most one.
- **Test.** `TestPauseOfTheServerIsNoStallOfTheSink`.
