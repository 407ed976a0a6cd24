# An export omits the tag `status_stream`

**Found by** an independent tester (a model).

**Symptom.** After an export to Parquet and its import, 10 flagged zeros are reported as a sag.

**Cause.** The tag is not in `table.ValueTagKeys`.

**Fix.** None has been tried. The bug is open.

**Test.** None yet.
