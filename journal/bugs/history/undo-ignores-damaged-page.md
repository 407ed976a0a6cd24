# An undo beside a damaged page of the undo log lost the deleted points

- **Found by** a review of the code by a model, and reproduced on real processes.
- **Symptom.** An interval was deleted twice, and the first deletion was undone. While the page with its record was missing, the call `UndoDeletions` of the Go client
  undid the second one. It succeeded, and restored none of 100 points, nor did a retry after the page's return. HTTP and the command first list the deletions, which fails.
  At format version 2, the retention also removed a point that hid an overwritten value from an undo. Only a unit test showed that.
- **Cause.** Both read only the pages after the damaged one, as if those were the whole log.
- **Fix.** They fail with `data_loss` until the log is repaired, as a listing does.
- **Tests.** `TestUndoFailsWhileAnEarlierPageOfTheUndoLogIsDamaged`, `TestRetentionOfFormatVersion2FailsWhileTheUndoLogIsDamaged`.
