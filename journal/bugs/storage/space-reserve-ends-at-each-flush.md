# A replica gave up its space reserve between a flush and the next write

- **Found by:** `TestScenarioDisksFillAtRandomDuringCrashes`, on 1 of 100 seeds.
- **Symptom:** a disk filled just after its replica had deleted its last record. The next start failed on `checkpoint.tmp`.
- **Cause:** the replica emptied `reserve.tmp` as soon as it held no record, however briefly.
- **Fix:** the reserve stays for 10 s after it was last needed, and after a start. All 100 seeds pass.
- **Rejected:** a permanent reserve. The fault tests require that the directory of an idle replica shrinks to 4 KiB and its checkpoint.
- **Test:** `TestScenarioReplicaStartsOnADiskThatFillsJustAfterItsLastRecordIsFreed`.
- **Cost:** 4 MiB return 10 s later, for which each fault test waits at its end.
- **Limit:** a replica that has held no record for 10 s still has no reserve. It [starts without one](../journal/full-replica-cannot-start.md#without-a-reserve).
