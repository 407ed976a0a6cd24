# A backup after the deletion of many streams got healthy nodes sealed

- **Found by:** an independent model tester.
- **Symptom:** with 200,000 deleted streams on 3 CPUs, `backup-data` failed after 20 attempts and 61 logged seals.
- **Cause:** the walks that list and check the objects of undo logs ran in up to 64 goroutines without admission, so the node fell silent.
- **Fix:** both run as maintenance tasks. With only the check admitted, one run still had a seal. With both, one run on 4 shared CPUs had none, and took 10.5 s.
- **Test:** `TestBackupWalksUndoLogsOnlyInAdmittedTasks`.
- **Not fixed:** one node still checks the undo records of the whole cluster. `verify` [has admission now](../storage/verify-lacks-admission.md).
