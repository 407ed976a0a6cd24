# A restore without a registered disk forgot the drained groups

- **Found by** an independent tester (a model), on real processes, in a check of [this fix](opened-copy-keeps-drained-group.md).
- **Symptom.** The only used group lost all disks. After the restore, the replicas of a drained group exited at each start, and reported missing writes that they never had.
- **Cause.** The restore took every cluster without a registered disk for an opened copy, and never asked a drained group.
- **Fix.** It keeps the drained groups if any member of a used group answers, also with an empty disk. If none does, it asks the drained groups themselves.
- **Cost.** Opening a point-in-time copy of a cluster with a drained group takes one more `--replica-timeout`.
- **Tests.** `TestPlanKeepsADrainedGroupOnlyIfAReplicaAnswers`, `TestDrainedGroupIsInspectedOnlyIfNoOtherReplicaAnswers`.
