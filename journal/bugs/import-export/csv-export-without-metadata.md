# A CSV export without its metadata file has no unit or calibration

**Found by** an independent tester (a model).

**Symptom.** A downloaded CSV file of a stream with `scale=600` is imported into a new stream without that tag.

**Cause.** CSV has no place for tags.

**Fix.** An import into the original stream, or any other with a calibration, is refused unless a flag confirms it. For a new stream, no fix is possible in `import`: the exports of 120 with and without the tag are the same bytes. A header with tags, a comment, or converted values would each change what existing programs read (see `ambiguous-and-damaged-files.md`).

**Test.** `TestCSVExportWithoutItsMetadataKeepsItsCalibration`, an expected failure.
