# A restore from an absent store lost an undo without a report

**Found by** reading the code. The simulation then showed it in one of three seeds.

**Symptom.** One of two stores is absent. An undo is acknowledged, and the nodes, the config store and the other store are lost at once. The restore succeeds without `--accept-data-loss`, and the points are deleted again.

**Cause.** The restore took the reverted ranges for replayable, because the checkpointed revision had not passed the head of the absent store, so no record was freed.
But no journal has an undo or a preference, and its own checkpoint does not advance that revision. The node does that afterwards, up to 10 s later in a large cluster.

**Fix.** Reverted ranges are reported whenever a store has left since the head from which the restore starts.

**Test.** `TestScenarioRestoreFromAnAbsentStoreReportsTheLossOfAnUndo`.

**Cost.** Such a restore needs `--accept-data-loss` also if the journals have everything. It already did after the first checkpoint of the absence.

**Limit.** Only a state that has the undo can show its loss. If all replicas stop too, before their periodic checkpoint of 5 s, none has. A store that is reverted to just before the undo, within the same 10 s, is not noticed either. That is known issue L52.
