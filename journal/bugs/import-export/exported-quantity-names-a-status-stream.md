# An imported quantity named a status stream that did not exist

**Found by** an independent tester (a model), in the unreleased fix of [exported tags](export-omits-status-stream-tag.md).

**Symptom.** After the export and import of a quantity, every search for excursions that matched the new stream replied 404.

**Cause.** A quantity kept the tag `status_stream` of its inputs, although that status had already been applied.

**Fix.** A computed quantity does not have that tag.

**Test.** `TestImportOfAnExportKeepsTheStatusStream`.
