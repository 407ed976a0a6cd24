# Rows in seconds after rows in milliseconds were stored in 1970

- **Found by** an independent tester (a model), on real processes. Release 8e01133 has the bug too.
- **Symptom.** Two concatenated CSV files had different units of time. The import succeeded, with 60 of 120 points in January 1970.
- **Cause.** The unit was detected in the first row, and never checked again.
- **Fix.** Without `--time-unit`, a row whose time is plausible only in another unit stops the import, with a message that names the cause.
- **Test.** `TestLaterRowInAnotherUnitOfTimeIsRefused`.
