# Flags were lost with a late signal `STAT`, and after an export

**Found by** an independent tester (a model), who also fixed it. In both cases, a flagged zero of a table `Time,Signal,Value,Status` was reported as a sag.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| The signal `STAT` starts after row 1,000, as in a file that is sorted by signal. Release 8e01133 is right. | The import set `status_stream` to the column, which hid `STAT`. | It sets `status_column`. A query uses that column as the status stream if there is no other. | `TestColumnWithASlashNamesTheStatusStreamOfItsRow`, `TestStatusColumnIsTheStatusStreamWithoutAStatusSignal` |
| The streams are exported and imported. | The export omitted `status_column`. | It keeps that tag. | `TestImportOfAnExportKeepsTheStatusStream` |
