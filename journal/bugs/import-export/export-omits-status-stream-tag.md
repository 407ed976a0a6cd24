# An export omits the tag `status_stream`

**Found by** an independent tester (a model).

**Symptom.** After an export to Parquet and its import, 10 flagged zeros are reported as a sag.

**Cause.** The tag is not in `table.ValueTagKeys`.

**Fix.** Exports keep the tag, and `import` adds its prefix to it. If that stream was not imported, an analysis fails and names it. COMTRADE has no field for the tag.

**Test.** `TestImportOfAnExportKeepsTheStatusStream`.
