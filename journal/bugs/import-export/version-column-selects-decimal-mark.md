# A column of versions selects the decimal mark

**Found by** an independent tester (a model).

**Symptom.** In a file with semicolons and a column `Firmware` of `2.1`, `49,950` Hz is stored as 49950.

**Cause.** `detectDecimalMark` applies the mark of the first unambiguous cell to all columns.

**Fix.** A comma groups thousands only if its own column shows the decimal point. Otherwise the import asks for `--decimal-mark`. That alone refused an ordinary US spreadsheet, so in a file with commas between its cells, another column counts too if it has over 8 distinct numbers. A second tester defeated "if its numbers vary" with two versions, and showed `1.250` beside a version and semicolons, and `49.950` beside a list such as `1,2`. Those are now refused too.

**Test.** `TestVersionColumnDoesNotSelectTheDecimalMark`.

**Cost.** In other files, a column of only integers such as `1,234` needs the flag.
