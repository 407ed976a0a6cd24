# A changed location left frames undecoded

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A UDP device whose CFG-3 latitude varied had 5 frames kept undecoded at each configuration frame.
- **Cause.** The location counted as an unannounced change, around which the configuration of frames is unknown.
- **Fix.** Configurations that differ only in locations decode alike, so they are equivalent.
- **Test.** `TestChangedLocationLeavesNoFrameUndecoded`.
- **Cost.** None.
