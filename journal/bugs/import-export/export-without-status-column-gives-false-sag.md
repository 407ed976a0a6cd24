# An export without its status column gives a false sag

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `VA` of a table `Time,Signal,Value,Status` was exported without `VA/Status`, and imported. A search of the copy reported a flagged zero as a sag.
- **Cause.** `quantity.FindStatusStreams` refuses a missing stream that the tag `status_stream` names, but not one that `status_column` names.
  This is a regression of the [fix for a late status signal](status-signal-after-the-first-rows-is-ignored.md), which made the import set `status_column`. Before it, the query was refused.
- **Fix.** A stream with that tag and without any status stream is refused too.
- **Test.** `TestMissingStatusColumnIsRefused`. It starts from the tags of the imported stream.
