# A restore by root stopped all flushes to a directory

- **Found by** an independent tester (a model).
- **Symptom.** The servers ran as an unprivileged user on a `file://` store, and the operator ran `restore` as root. No node could read the new checkpoint, so no range finished its replay.
- **Cause.** The directory store creates files with mode 0600, for the user of the process.
- **Fix.** A process of root gives each object, and the directories of root above it, to the owner of the nearest directory of another user within the store.
  A refusal to run as root was rejected, because the runbook prescribes that shell.
- **Test.** `TestObjectAndItsDirectoriesBelongToTheOwnerOfTheStore`. Only a run as root reaches the case.
- **Cost.** As root, one `stat` for each directory level of an upload.
