# `verify` read the trees without admission

- **Found by:** a model, as the remainder of [the same bug in backups](../backup-restore/backup-after-mass-deletion-seals-nodes.md) (known issue S77).
- **Symptom:** one node checks a whole snapshot, eight ranges at a time. With many small streams, that could occupy its processors until it was sealed as silent. That seal was seen only in backups.
- **Fix:** the check of each range is a task of the class `Maintenance`, which yields at each node of a tree.
- **Test:** `TestVerificationReadsOnlyInAdmittedTasks`.
- **Cost:** `verify`, and the check before a repair, are slower on a congested node.
