# After a kill with a full spool, the collector understated its loss

- **Found by** an independent tester (a model).
- **Symptom.** 16 s of frames were lost, and the next start reported a loss from the time of the kill.
- **Cause.** A full spool silently stopped the mirror files, while the time in the file `running` advanced.
- **Fix.** That time stays at the first entry that has no mirror file, and the running collector logs that a kill would lose frames.
  The loss itself remains: writing the mirror files anyway would break `--spool-size`.
- **Test.** `TestMarkerStaysAtTheFirstFrameThatAFullSpoolCannotMirror`.
- **Cost.** None.
