# A CSV export without its metadata file has no unit or calibration

**Found by** an independent tester (a model).

**Symptom.** A downloaded CSV file of a stream with `scale=600` is imported into a new stream without that tag.

**Cause.** CSV has no place for tags.

**Fix.** An import into the original stream, or any other with a calibration, is refused unless a flag confirms it. A file with the form of an export creates a stream only if the exported stream, whose name the column has, is in the cluster without a calibration, or if a flag confirms it.
Times in Unix nanoseconds, and names without `/` or `::`, are too common for that form, so such a file is refused only if the exported stream has a calibration. After a spreadsheet has saved the file, nothing shows its origin.
A header with tags, a comment, or converted values would each change what existing programs read (see `ambiguous-and-damaged-files.md`).

**Cost.** A downloaded CSV file needs `--skip-stream-check` or `--tag` in another cluster.

**Test.** `TestExportWithoutItsMetadataCreatesNoStreamThatMayLackACalibration`.
