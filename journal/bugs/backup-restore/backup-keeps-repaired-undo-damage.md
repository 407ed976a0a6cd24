# A backup kept the damage of deleted points after their repair

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A backup ran while one bit of a deleted leaf was wrong. After the repair, backups succeeded, but the undo in the opened backup failed with `data_loss`.
- **Cause.** A backup skips each object that the destination has, and read back only the live trees.
- **Fix.** It also reads back the new undo data, and copies each damaged blob again. It keeps the object's other bytes, which may be damaged in the source.
  Damage that remains is recorded in the destination, and makes the next backup read all undo data.
- **Test.** `TestBackupRegainsDeletedPointsAfterTheirRepair`.
- **Cost.** The node that runs the backup reads new undo data once from the destination. It reads all of it in each backup while some is damaged, and before format version 4. The time was not measured.
