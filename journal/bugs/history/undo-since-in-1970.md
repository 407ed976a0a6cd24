# `deletions undo --since` with Unix seconds undid all earlier deletions

- **Found by** an independent tester (a model).
- **Symptom.** `--since 1799504366` or `--since 20270109` restored every deletion of the undo period, with exit code 0. The audit log had the same mistake: such an `end` gave an empty list.
- **Cause.** Both are times in 1970 as nanoseconds. Queries and deletions refused them, but these two requests did not.
- **Fix.** They share that check. No flag confirms such a time, because no server's clock is in 1970.
- **Test.** The cases with `1970` in `TestAPI`.
