# A restore reports a loss that an interrupted one never caused (open)

- **Found by** a developer (a model), who reproduced a lead on real processes.
- **Symptom.** `restore --accept-data-loss` without two replicas was killed before its checkpoint. Both returned, but the next restore needed the flag, and reported that writes may be missing. None was.
- **Cause.** The object [`unreported-loss`](repeated-restore-hides-loss.md) precedes the checkpoint that causes the loss, and does not name its generation.
- **Fixes that were considered, and not built.** Writing the object after the checkpoint would hide a real loss. So would ignoring it beside a fence without a checkpoint, which can be that of a second interrupted restore.
  A generation for each risk needs another stored format. A risk that only the discarded config store showed would still have to stay.
- **Test.** `TestRestoreForgetsALossThatAnInterruptedOneNeverCaused`, an expected failure.
