# A blank status signal made analyses fail

- **Found by** an independent tester (a model), on real processes. No release had this bug.
- **Symptom.** A table `Time,Signal,Value,Status` had blank `Status` cells for `V`, and a key `STAT` without values. A search for sags of `V` failed with `not_found`.
- **Cause.** The import set `status_column` because of the key `STAT`, which created no stream. A query [refuses that tag without a status stream](export-without-status-column-gives-false-sag.md).
- **Fix.** With blank `Status` cells, the tag needs a status key that has a value in the first 1,000 rows. A key whose values start later is treated like one whose rows start later.
- **Test.** `TestColumnWithASlashNamesTheStatusStreamOfItsRow`.
