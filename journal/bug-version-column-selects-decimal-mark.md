# A column of versions selects the decimal mark

**Found by** an independent tester (a model).

**Symptom.** In a file with semicolons and a column `Firmware` of `2.1`, `49,950` Hz is stored as 49950.

**Cause.** `detectDecimalMark` applies the mark of the first unambiguous cell to all columns.

**Fix.** None has been tried. The bug is open.

**Test.** `TestVersionColumnDoesNotSelectTheDecimalMark`, an expected failure.
