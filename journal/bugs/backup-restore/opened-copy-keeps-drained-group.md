# An opened copy kept the drained groups of the original

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** No node joined a cluster that was opened from a point-in-time copy, if its journal group had a name that the original had drained.
- **Cause.** The restore forgot every group of the original except the drained ones, so the new replicas registered as draining.
- **Fix.** A restore keeps drained groups only if [a replica of the original answers](restore-forgets-drained-groups.md).
- **Test.** `TestPlanKeepsADrainedGroupOnlyIfAReplicaAnswers`.
