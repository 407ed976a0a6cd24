# An unpadded hexadecimal status word was read as decimal

**Found by** an independent model tester.

**Symptom.** The status `800` was stored as 800 instead of 2048.

**Cause.** Only words of 4 or 8 digits, or with a leading zero, counted as ambiguous.

**Fix.** In a column whose name is that of a bit field, every word that differs between the radixes is refused without `--radix`, unless the first rows prove it decimal. `Quality=192` and columns with other names stay decimal: nothing in them suggests hexadecimal.

**Cost.** Decimal statuses from 10 on can need `--radix Status=10`.

**Test.** `TestStatusWordsAreReadInTheirRadixOrRefused`.
