# Damage in the previous backup blocked all later ones

**Found by** an independent tester (a model).

**Symptom.** After one flipped byte in a tree node of the destination that the cluster had replaced since, each backup failed with `data_loss`. Deleting that object, as the manual advised, did not help, and made the only backup unreadable.

**Cause.** A run walks the previous backup to find its garbage, and any error of that walk failed the run.

**Fix.** Such damage only leaves some garbage. If the new backup needs other blobs of a damaged object, that object is copied again, under the rule that nothing which the previous backup needs is overwritten.

**Test.** `TestDamageThatOnlyThePreviousBackupHasBlocksNoBackup`.
