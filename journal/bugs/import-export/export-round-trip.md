# Importing an export changed points or physical quantities

**Found by** an independent tester (a model).

**Symptom.** In `Status (hex)`, 2048 became 8264. 700 MW under `RealTime/` became the times of the next stream. COMTRADE declared 120 V for 72 kV, and the power of a Parquet copy was 128 W instead of 30.7 MW.
A long COMTRADE record gave equal timestamps to distinct points, and duplicated points when it was imported into its own streams.

**Cause.** `import` inferred the layout of an export from the names of its streams. Exports kept the unit, but no other tag that defines the values. COMTRADE rounded times without a check.

**Fix.** An export has metadata with those tags and a mark that turns inference off. A CSV file that only resembles an export is refused where the readings differ. COMTRADE has the calibration in its multiplier and offset, and refuses what it cannot represent.
An export is synced before its rename. Concatenated Parquet and Arrow files, and an Arrow export without its end marker, are refused.
Rejected: a mark within the CSV file, which other programs would read as data.

**Test.** `TestImportOfAnyExportGivesTheSamePointsAndQuantities`, `TestCOMTRADERefusesWhatItCannotRepresent`, `TestCSVExportWithoutItsMetadataIsRestoredOrRefused` and `TestIncompleteArrowExportAndConcatenatedParquetAreRefused`. No test covers the sync.

**Cost.** Every CSV export to a file has a metadata file. Arrow schemas are larger. Importing a rounded record into existing streams reads their points.
