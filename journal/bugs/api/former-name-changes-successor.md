# A former name changed the stream that now had its ID

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** After `temperature@UUID` was deleted and `humidity@UUID` created, a write of the first name replaced a point of the second, and its deletion removed that stream.
Two names with one `id` shared a stream. An undo of the first deletion added its points to the successor. Updates of tags and derived names had the same defect.

**Cause.** Only clients compared names, only those with a suffix, and they cached the result for ever.

**Fix.** [The owner compares each name in journal order](../../decisions/owner-compares-names.md), and an undo reserves the names that it restores. An update of tags carries the name by which it was requested.

**Cost.** See that decision. Streams that two names have already shared cannot be recognized. From now on, the second name gets an error.

**Tests.** `TestNoMutationChangesAStreamWithAnotherName` compares random mutations under every form of name with a model. The other tests of `internal/server/node/names_test.go`, and `TestNames/ReusedID`.
