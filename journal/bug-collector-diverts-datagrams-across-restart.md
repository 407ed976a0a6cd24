# Late or duplicated datagrams around a restart put frames into the overlap streams

- **Found by** independent testers (models).
- **Symptom.** After a kill, one late datagram moved 3 s of a correct clock's frames to `overlap1`. A datagram that was duplicated across a restart was also stored there.
- **Cause.** The first frame alone decided whether the clock had gone back. The fingerprints of recent frames were only in memory.
- **Fix.** Any frame of the first second that is ahead of all earlier ones renews the decision. A clean stop saves the fingerprints. After a kill, a duplicate still gets a copy:
  the fingerprints would have to be written with each batch, and dropping frames that equal the stored ones would remove the constant frames of a real repetition. Neither was tried.
- **Test.** `TestLateDatagramAfterAKillDivertsNoOtherFrame` and `TestDatagramThatIsDuplicatedAcrossARestartIsStoredOnce`. `TestDatagramThatIsDuplicatedAcrossAKillIsStoredOnce` shows the remaining case.
