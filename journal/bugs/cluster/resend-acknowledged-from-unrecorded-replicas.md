# A resent write was acknowledged from disks that no checkpoint named

**Found by** the simulation, when a change of the detector gave `TestScenarioBackupsContinueAfterRestoresAndAMoveOfEveryReplica` another schedule.

**How it showed.** All replicas of a group moved to new addresses while the object store was down. A node sent records to them, and was then sealed. After the loss of the config store, a restore from the former disks lacked acknowledged writes, and reported nothing.

**Cause.** A node counts no acknowledgement from an address that no checkpoint has. But the seal included those records, and the next owner acknowledged their resends by the marks in the slice.

**Fix.** The marks of a slice are read only once a majority of its journal's voters is at recorded addresses.

**Test.** `TestScenarioTakeoverAfterTheMoveOfAWholeGroupAcknowledgesNoResentWrite`. It failed for one of three seeds before, and passes for 24.

**Cost.** Those resends wait for the object store, as the other writes to that group already do.

**Not covered then,** and [fixed later](seal-counts-an-unrecorded-replica.md). If only a minority has moved, a record that the seal found on a moved disk can be on fewer than a majority of the recorded ones until the replicas repair it. Waiting in that case would stop every takeover during such an outage. This is from reading the code.
