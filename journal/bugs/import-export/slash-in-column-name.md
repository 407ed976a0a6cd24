# A column with a slash in its name had no status stream

**Found by** an independent tester (a model), after the fix for [units with a slash](../api/stream-names.md).

**Symptom.** The flagged samples of an imported column such as `V A/B` stayed in every analysis.

**Cause.** A query takes the last slash of a name for the end of the device's prefix. Only the import knows that this slash belongs to the column.

**Fix.** If a table has a status column, and none beside such a name, the import sets the tag `status_stream`. Searching all shorter prefixes in a query was rejected, because it can find the status of another device.

A stream that another writer has created lacks that tag. A query therefore looks for a status stream at the next two shorter prefixes, and is refused
if that flags one of the stream's samples in the interval. Otherwise both readings of the name give the same answer. `status_stream=none` says that the stream has no status.

**Tests.** `TestColumnWithASlashNamesTheStatusStreamOfItsRow`, `TestQuantityRules/SlashInName`.

**Cost.** An analysis of a stream without a status stream has two more lookups. If the other status stream has flags in the interval, the query reads both streams where they overlap.

**More slashes.** Two prefixes missed a last part with three slashes, so the query now tries 16. Without a bound, one name could need 5,000 lookups. Test: `TestLastPartWithThreeSlashesFindsItsStatusStream`.

**Gap.** An independent tester (a model) showed that `rate` filtered a flagged sample beyond the end of the interval into the result. The check now covers the margins that resampling reads.
