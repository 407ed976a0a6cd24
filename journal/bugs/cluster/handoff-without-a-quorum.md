# A handoff without a quorum stopped its ranges for the whole outage

**Found by** an independent model tester.

**Symptom.** Two of three coordinators were killed just after a node had joined. The leader still requested handoffs, and 13 to 18 of 64 streams accepted no write until the config store returned.

**Cause.** The leader relies on its lease for 3 s, and a plan runs to its end. A source stopped serving before it knew that it could commit, and may never resume at that epoch.
A node that was asked to change its group likewise ended its journal after 5 s, although no takeover was possible.

**Fix.** A source first passes an empty write through the config store. A read would not do, nor would the former probe, a deletion, because a full etcd accepts both.
A node that changes its group serves its remaining ranges until that probe succeeds.

**Tests.** `TestScenarioHandoffWithoutAQuorumStopsNoRange` and `TestScenarioGroupChangeWithoutAQuorumStopsNoRange`. No test has a full etcd during a handoff.

**Cost.** One more commit for each handoff, during which the ranges are still served. An outage that begins within the handoff's own commit still stops them, because its outcome is unknown (S69).
