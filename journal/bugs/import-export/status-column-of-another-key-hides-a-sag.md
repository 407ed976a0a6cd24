# The status column of another key hid a sag

**Found by** an independent tester (a model), who also fixed it.

**Symptom.** In a table `Time,Signal,Value,Status`, a flag of the key `bus` excluded a valid sag of `bus/V`, unless `bus` was in the first 1,000 rows of the same file.
So did the column `Status` of a table without keys that had the same prefix. For `bus/df/dt`, the position of `bus` did not matter.

**Cause.** A query preferred any status stream beside a stream to its `status_column`. The import took the slash of `df/dt` for a separator.

**Fix.** A stream beside it that has the name of the column, and is no signal of such a table, excludes nothing. A query is refused if only that stream flags a sample.
The import finds the prefix as a query does.

**Tests.** `TestStatusColumnOfAnotherKeyDoesNotExcludeSamples`, `TestColumnWithASlashNamesTheStatusStreamOfItsRow`.
