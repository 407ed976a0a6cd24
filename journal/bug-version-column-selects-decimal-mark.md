# A column of versions selects the decimal mark

**Found by** an independent tester (a model).

**Symptom.** In a file with semicolons and a column `Firmware` of `2.1`, `49,950` Hz is stored as 49950.

**Cause.** `detectDecimalMark` applies the mark of the first unambiguous cell to all columns.

**Fix.** A comma groups thousands only if its own column shows the decimal point. Otherwise the import asks for `--decimal-mark`.

**Test.** `TestVersionColumnDoesNotSelectTheDecimalMark`.

**Cost.** A column of only integers such as `1,234` needs the flag.
