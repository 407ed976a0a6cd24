# A resumed export mixed two snapshots

**Found by** an independent model tester.

**Symptom.** `export --snapshot report -o DIRECTORY/` was killed, the snapshot was created again, and the repeated command wrote `_SUCCESS`. A correction was in 58 of 64 streams. A scan had the same defect.

**Cause.** The plan had only the name of the snapshot.

**Fix.** `export.json` has the ID, and so has each path of a scan, as `snapshot_id`. The resumption and each partition compare it. An export of release 0.5.0 with a snapshot is not resumed, because its ID is unknown.

**Tests.** `TestFleetCommands/ExportDoesNotResumeFromAnotherSnapshot`, `TestQuantityRules/ScanOfAReplacedSnapshot`.

**What remains.** A node of 0.5.0 refuses the parameter, so the paths of scans have it only from format version 6 on. Exports always compare the ID.
