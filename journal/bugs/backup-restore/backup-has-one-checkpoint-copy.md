# One wrong bit in a backup's checkpoint lost the whole backup

- **Found by:** an independent model tester.
- **Symptom:** the restore failed with `no checkpoint is readable`, and so did each later backup.
- **Cause:** only the links of a chain had a second copy.
- **Fix:** from format version 6, a backup's checkpoint has one too, which the same code reads.
- **Test:** `TestCheckpointOfABackupSurvivesTheLossOfEitherCopy`.
- **Cost:** one more upload for each backup.
- **Not done:** reading both copies back, and a permanent error with a remedy if both are damaged.
