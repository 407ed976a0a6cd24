# Late or duplicated datagrams around a restart put frames into the overlap streams

- **Found by** independent testers (models).
- **Symptom.** After a kill, one late datagram moved 3 s of a correct clock's frames to `overlap1`. A datagram that was duplicated across a restart was also stored there.
- **Cause.** The first frame alone decided whether the clock had gone back. The fingerprints of recent frames were only in memory.
- **Fix.** Any frame of the first second that is ahead of all earlier ones renews the decision. A clean stop saves the fingerprints. After a kill, a duplicate still gets a copy.
- **Test.** `TestLateDatagramAfterAKillDivertsNoOtherFrame` and `TestDatagramThatIsDuplicatedAcrossARestartIsStoredOnce`. `TestDatagramThatIsDuplicatedAcrossAKillIsStoredOnce` shows the remaining case.
- **Attempts at that case.** Neither was kept.
  - Saving the fingerprints with the used times passed that test. For 300 UDP devices, it syncs 5.6 MB each second instead of 36 kB, or about 490 GB a day.
  - Treating the last saved second as only assumed lets a comparison recognize a copy. It also removes the evidence of a clock step,
    so another collector replaced frames in `TestRepetitionAcrossAGapSurvivesAStalledWrite`.

  An appended log of fingerprints, which is a new file format, was not tried.
