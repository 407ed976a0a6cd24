# A takeover read marks from a replica that was known to be late

**Found by** `TestScenarioTakeoverDoesNotWaitForOneDegradedReplica`, which stalled for 52 to 58 ms in about one of ten seeds, against a limit of 50.

**Cause.** A read of marks avoided only replicas whose responses had stopped. Those of a replica with a round trip of 200 ms keep arriving, so a third of the reads went to it, and waited 40 ms for their hedge.

**Fix.** A replica that needed over 100 ms for the node's last timed record is asked last too.

**Tests.** `TestReplicaThatRespondsSteadilyButLateCountsAsSilent`. The scenario passes for 40 seeds.

**Cost.** None measured. A node that has journaled nothing since the replica slowed down still asks it.
