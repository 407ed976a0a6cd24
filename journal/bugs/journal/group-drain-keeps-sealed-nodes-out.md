# Sealed nodes could not rejoin during the drain of a group in an object store outage

**Found by** an independent tester (a model), who added a group and drained the old one while the object store was down, and then paused each node in turn.
Each stayed out, and writes stopped after the last one.

**Cause.** The first journal of a group needs a checkpoint in the object store. The fallback to a group that already has a journal excluded draining groups.

**Fix.** A node that cannot save that checkpoint joins a draining group that still has a journal, if a majority of it answers. The creation of a journal fails
if any journal was deleted since the node's state, so a group that a checkpoint or `drain` reports as drained never receives one. The coordinator moves the node later.

**Test.** `TestSealedNodeJoinsADrainingGroupInAnObjectStoreOutage`.
