# `import` silently dropped an unnamed column whose values start late

- **Found by** an independent tester (a model).
- **Symptom.** Such a column was refused if it had a value in the first 1,000 rows, and otherwise omitted without a message.
- **Cause.** It was taken for a trailing separator, and never read again.
- **Fix.** Each row is checked for a value there.
- **Test.** `TestLateValueOfAnUnnamedColumnIsRefused`.
