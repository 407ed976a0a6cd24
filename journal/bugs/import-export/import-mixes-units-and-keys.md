# `import` mixed units and devices in one stream

**Found by** an independent tester and an independent reviewer (models).

**Symptom.** 12.5 kA was stored as 12.5 A. Two values of `BusID` entered one stream, which gave 60 false sags. `Voltage Angle (Bus 1)` got the unit `Bus 1`, so its mean was not circular.
The reviewer found that the status `8000` could be read as decimal, that a late second device left rows behind, and that `import` and `delete` silently skipped their checks without the scope `read`.

**Cause.** The column of units was read once for each signal. Integers were suspected to be keys only where times repeat. Any text in brackets was a unit.

**Fix.** A unit is checked in every row, and a label is no unit. A possible key, and a word that sets fewer flags in hexadecimal, are refused. A regular file with an unconfirmed layout is parsed before it is stored.
A check that the token forbids needs `--skip-stream-check`. Rejected: letting the scopes `write` and `delete` read tags, which would weaken them.

**Test.** `unit_test.go` and `TestPossibleKeyOfRowsWithDistinctTimesIsAnError` in `tableimport`; `TestFileWithALateSecondDeviceYieldsNoRow`, `TestUnitThatCannotBeComparedIsRefused` and `TestChangesNeedTheirScopesAndAreAuditedThroughARestore`.

**Cost.** A table with columns of text or integers is parsed twice, unless `--wide` or `--key-column` is passed. With 1.5 million rows and 9 streams, the median of 3 imports rose from 1.5 s to 2.4 s, on 3 cores of a shared machine.
