# The lines between two stray quotes were counted as one drop

- **Found by** an independent tester (a model).
- **Symptom.** Two truncated strings formed one valid string. The reply said `dropped=1`, however many lines were between them.
- **Cause.** The grammar allows a string to span lines, and a string was one dropped field.
- **Fix.** Each further line counts as dropped, and the reply names the lines. Storing them was rejected: the same bytes can be a valid string, whose text would become points.
  No parser can serve both readings. The reply has the status 400, so those lines are never acknowledged.
- **Test.** `TestLinesBetweenTwoTruncatedStringsAreCountedAndNamed`. The lines are still not stored, as `TestLinesBetweenTwoTruncatedStringsAreKept` shows.
