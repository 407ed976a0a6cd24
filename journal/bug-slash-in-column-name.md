# A column with a slash in its name had no status stream

**Found by** an independent tester (a model), after the fix for [units with a slash](bug-stream-names.md).

**Symptom.** The flagged samples of an imported column such as `V A/B` stayed in every analysis.

**Cause.** A query takes the last slash of a name for the end of the device's prefix. Only the import knows that this slash belongs to the column.

**Fix.** If a table has a status column, and none beside such a name, the import sets the tag `status_stream`. Searching all shorter prefixes in a query was rejected, because it can find the status of another device.

**Test.** `TestColumnWithASlashNamesTheStatusStreamOfItsRow`.

**Cost.** Streams that exist, or that another writer creates, still need that tag from `phasordb tag`.
