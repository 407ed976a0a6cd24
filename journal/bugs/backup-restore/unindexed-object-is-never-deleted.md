# A backup never deleted an unneeded object with a damaged index

- **Found by:** a model, from reading the code (known issue S93).
- **Symptom:** the object stayed in the destination, and `verify` of the opened backup exited with 1.
- **Cause:** only the index could prove that no tree reaches an object, and the inventory that named it was deleted after that one attempt.
- **Fix:** for such an object, the backup lists what all trees, undo logs and snapshots reach. Any damage in those keeps the object.
- **Not applied to the comparison with the source,** where an object that is collected between two reads looks damaged, and would cause that walk in ordinary backups.
- **Test:** `TestBackupDeletesAnObjectWithADamagedIndexUnlessItMayBeNeeded`.
- **Cost:** that backup reads all inner nodes and the deleted points. An object that an earlier release has left is in no inventory, and stays.
