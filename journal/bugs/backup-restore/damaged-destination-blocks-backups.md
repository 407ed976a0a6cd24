# Damage in the destination alone failed every later backup

- **Found by:** an independent model tester.
- **Symptom:** after a change to an object whose trees had later writes, each backup failed with `data_loss`, although the cluster was intact. After a zeroed inventory, each one failed in its deletions.
- **Cause:** the read-back [overwrote no object that the previous backup needs](backup-overwrites-needed-object.md), not even with a copy that has its whole checksum. The deletions took each word of an inventory for an object name.
- **Fix:** such a copy replaces any object. A word that is no name of a tree object or a manifest is ignored.
- **Tests:** `TestIntactObjectReplacesADamagedOneThatThePreviousBackupNeeds`, `TestDamagedInventoryYieldsOnlyObjectNames`. `TestBackupOverwritesNoObjectThatThePreviousOneNeeds` had required the failure with an intact source, and now requires the repair.
- **Cost:** the unneeded objects that only a damaged inventory has named stay in the destination.
