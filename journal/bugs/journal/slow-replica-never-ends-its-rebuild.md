# A slow replica never ended its rebuild under load

**Found by** an independent model tester.

**Symptom.** A replacement whose syncs took 100 ms longer was still rebuilding after 120 s under the load of 12 nodes, with no record missing. It finished 0.3 s after the load.

**Cause.** The rebuild needed an instant in which no journal had a committed record in the queue for the disk. The other replicas commit first, so with enough journals there is none.

**Fix.** Records that are queued in the current session do not count. The writer has discarded the former disk's acknowledgements at the start of that session, and gets new ones only for durable records.

**Test.** `TestScenarioSlowReplicaEndsItsRebuildUnderLoad`.
