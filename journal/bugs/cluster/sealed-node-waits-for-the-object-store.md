# A sealed node waited for the object store after the restart of a replica

**Found by** an independent tester (a model), who paused the only node of a `--journal-group` during an outage of the object store. The node did not rejoin,
and after the crash of the other node no write was acknowledged.

**Cause.** The fix for a [canceled drain](canceled-drain-is-not-announced.md) required a checkpoint after any change of a replica's record since the journal
had opened. Each start of a replica is such a change.

**Fix.** A group that has a journal is not drained, so only the changes after the last state with the node's journal count.

**Open.** A replica's restart that the node learns of only with the deletion of its journal still makes it wait. The record does not show which field has changed.
That needs the revision of the last drain in the record, which earlier releases would not set.

**Tests.** `TestSealedNodeRejoinsWithoutACheckpointAfterTheRestartOfAReplica`, and the expected failure `TestSealedNodeRejoinsWithoutACheckpointAfterAnUnobservedRestartOfAReplica`.
