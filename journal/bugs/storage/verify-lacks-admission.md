# `verify` read the trees without admission

- **Found by:** a model, as the remainder of [the same bug in backups](../backup-restore/backup-after-mass-deletion-seals-nodes.md) (known issue S77).
- **Symptom:** one node checks a whole snapshot, eight ranges at a time. With many small streams, that could occupy its processors until it was sealed as silent. That seal was seen only in backups.
- **Fix:** the check of each range is a task of the class `Maintenance`, which yields at each node of a tree.
- **Test:** `TestVerificationReadsOnlyInAdmittedTasks`.
- **Cost:** `verify`, and the check before a repair, are slower on a congested node.
- **Measured,** after an independent model tester had seen it take over 40 s: three nodes under a write load shared four cores with busy processes. With 8 of those and 2,000 streams (42 MiB), release 0.5.0 took 0.4 to 0.5 s, and this build 0.6 to 1.0 s.
  With 40 and 20,000 streams (about 75 MiB), they took 6.1 to 6.9 s and 12.9 to 14.8 s. Without busy processes, both took under 1 s. The admission thus doubled the time, and the 40 s did not repeat.
