# A short partition let empty disks replace a whole group

- **Found by** an independent tester (a model), and by the simulation in 3 of 4,000 seeds.
- **Symptom.** Three empty replacements started while the old replicas were unreachable for 6 s. All three intact disks were superseded before a record was copied.
- **Cause.** One failed probe counted as proof of a lost disk, and skipped the requirement of a complete majority.
- **Fix.** An empty disk at another address always waits for that majority, unless the operator creates the file `previous-disk-lost`. A longer probe was rejected, because a partition can be longer still.
- **Test.** `TestEmptyDisksReplaceAnUnreachableMajorityOnlyAfterAConfirmation`.
- **Cost.** Replacing a lost majority, or a group of one, at new addresses has one more step.
