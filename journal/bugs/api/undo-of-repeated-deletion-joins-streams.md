# The undo of a repeated deletion joined two streams

**Found by** an independent model tester, before a release had the [comparison of names](former-name-changes-successor.md).

**Symptom.** `temperature@UUID` was deleted twice, and the first deletion was undone. After `humidity@UUID` was written, the undo of the second one added the temperatures to it.
If that write followed both undos, the owner could accept it into `temperature@UUID`.

**Cause.** The second deletion had found no stream, so its record had no name. Its undo therefore compared and reserved none, and left the owner's table of names as it was.

**Fix.** A deletion without a name inherits that of the previous one, if that is undone.

**Cost.** An undo also reads the mutations of a requested stream's earlier flush, if that has several deletions of it and one is undone.

**Test.** `TestUndoOfARepeatedDeletionJoinsNoStreams`.
