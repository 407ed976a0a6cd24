# A replica with one failed link kept released segments

- **Found by:** an independent tester (a model), in the simulation.
- **Symptom:** a replica that could not reach the coordinators freed nothing. One that could not reach a node kept that node's last segment. Both lasted as long as the fault.
- **Cause:** releases came only from the mirror, and the end of a segment only from its writer.
- **Fix:** the replica asks its peers for the freed spans of a journal with an old incomplete segment, and for a checkpoint that its mirror lacks.
  It saves that checkpoint before it deletes, so a restore still finds a state that shows each release. The two histories are compared in both directions.
- **Rejected:** applying the checkpoint as the replica's state. It has no record revisions, by which requests name their journals.
- **Tests:** `TestScenarioReplicaWithAFailedLinkFreesReleasedSegments`, `TestPeerCheckpointFreesAndSealsADeletedJournal`,
  `TestReplicaStopsIfTheMirrorDoesNotSucceedAPeerCheckpoint`, `TestPeerCheckpointOfAnotherHistoryFreesNothing`.
- **Cost:** one small request to each peer every 5 s. An earlier release answers it with nothing.
- **Limit:** a replica that can reach neither etcd nor a node keeps that node's last segment while the cluster state keeps changing.
