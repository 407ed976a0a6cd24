# A sealed node waited for the object store after the restart of a replica

**Found by** an independent tester (a model), who paused the only node of a `--journal-group` during an outage of the object store. The node did not rejoin,
and after the crash of the other node no write was acknowledged.

**Cause.** The fix for a [canceled drain](canceled-drain-is-not-announced.md) required a checkpoint after any change of a replica's record since the journal
had opened. Each start of a replica is such a change.

**Fix.** A group that has a journal is not drained, so only the changes after the last state with the node's journal count.

**Second fix.** A replica's restart that the node learned of only with the deletion of its journal still made it wait, because the record did not show which field had changed.
From format version 5, the record counts the changes of its drain, and the node compares that count. A revision would not do, because a transaction does not know its own.

**Tests.** `TestSealedNodeRejoinsWithoutACheckpointAfterTheRestartOfAReplica`, and `TestSealedNodeRejoinsWithoutACheckpointAfterAnUnobservedRestartOfAReplica`.
