# At format version 2, an undo could restore an overwritten value

**Found by** the developers (models), who had fixed it only from format version 3. A point is deleted and written again, and the new value expires or is dropped as damaged.
An undo of the deletion then restored the old value.

**Cause.** Version 2 cannot record the removed interval, so the undo saw no later write.

**Fix.** At version 2, the retention spares the interval of a deletion until that is undone or permanent, and `--drop-damaged` refuses damage in it. Refusing the undo instead
would need the same missing record to know when.

**Cost.** Points that are written into a deleted interval can outlive the retention by the undo period.

**Backups.** A backup at version 2 had no undo logs, because a node of the second release does not copy their objects. The node that runs the backup now copies
what the owners omit, which reads those ranges' new points back twice. A range whose owner runs that release still has no log. `TestScenarioBackupAtVersion2CanUndoADeletion` shows the fix.

**Test.** `TestUndoAtFormatVersion2RestoresNoReplacedValue`.
