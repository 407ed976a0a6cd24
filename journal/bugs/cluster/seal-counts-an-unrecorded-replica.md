# A seal counted a replica that no restore would find

**Found by** reading the code, as the rest of [an earlier fix](resend-acknowledged-from-unrecorded-replicas.md). The simulation then showed it.

**Symptom.** The object store is down, one replica of three is stopped, and another moves. The owner's last records reach only the moved replica and the third, so it acknowledges none.
After a takeover, the successor acknowledges their resends by their marks. The config store and the third disk are then lost. A restore from the stopped replica and the former disk lacks those writes, and reports nothing.

**Cause.** A commit counts only replicas whose addresses a checkpoint has. A seal counted all.

**Fix.** While a member has a new address, a seal stores every uncommitted record on a majority of the others. That also covers the marks of a replay or a flush, which the earlier check omitted.
The earlier check stays, because a coordinator of 0.5.0 can seal a journal during an upgrade.

**Test.** `TestScenarioTakeoverAfterTheMoveOfAMinorityAcknowledgesNoResentWrite` failed for two of its three seeds.

**Cost.** If the recorded replicas that run are no majority, a takeover waits until a node has saved the addresses in the object store. The group cannot commit meanwhile either, and resends already waited. Queries of those ranges now wait too.

That wait is known issue S140. It cannot be removed: a record on only the moved disks is invisible to a restore. It applies only to a move within the outage, as
`TestScenarioTakeoverNeedsNoObjectStoreOnceTheAddressesAreRecorded` shows.
