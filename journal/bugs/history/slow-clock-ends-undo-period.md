# One node's slow clock made deletions permanent early

**Found by** an independent tester (a model). A node accepted deletions while its clock was 8 days behind. Seconds after the correction, they could not be undone.

**Cause.** The time of a deletion came from its owner's clock alone, and the cutoff from the corrected clocks.

**Fix.** A node samples the clock of each replica of its journal group, from the start of its journal. A deletion has the later of the node's time and their median.
A deletion waits until a majority has answered once.

**Cost.** One status request from each node to each of its replicas every 10 s.

**Tests.** `TestDeletionOnANodeWithASlowClockHasTheTimeOfItsJournalGroup`, `TestGroupClockBoundsTheTimeByTheNodeAndTheMedianReplica`.
