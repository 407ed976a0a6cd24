# A field that cannot be stored dropped the other fields of its line

- **Found by** an independent tester (a model).
- **Symptom.** A Latin-1 string, or an integer beyond int64, dropped the valid fields beside it, and counted as one drop.
- **Cause.** The decoder's error for a value was taken for a syntax error of the line.
- **Fix.** The parser converts values itself, and masks the bytes of strings that are not ASCII. A string, or a number out of range, drops only its field.
- **Test.** `TestFieldThatCannotBeStoredLeavesTheOthersOfItsLine`.
