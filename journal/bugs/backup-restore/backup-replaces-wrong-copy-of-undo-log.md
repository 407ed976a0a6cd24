# A backup replaced the intact copy of an undo log instead of the damaged one

- **Found by** an independent tester (a model), on real processes, while checking [the repair of undo data](backup-keeps-repaired-undo-damage.md).
- **Symptom.** A damaged second copy of an undo page or directory stayed in the destination, so `verify` failed in the opened backup.
  If the first copy was then damaged in the source, a backup overwrote the destination's only intact copy, and the undo failed in the opened backup.
- **Cause.** The check reports the pointer of the first copy, whichever is damaged.
- **Fix.** The backup reads the first copy to tell which one it must replace.
- **Test.** `TestBackupReplacesOnlyTheDamagedCopyOfAnUndoLog`.
