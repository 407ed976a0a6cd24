# A deletion lost the name of its stream in a takeover

- **Found by:** An independent tester (a model).
- **Symptom:** After a node kill, 8 to 11 of 30 deletions had a UUID as their name.
- **Cause:** The name of a stream that was created and deleted between two flushes was read only from a field that is not stored.
- **Fix:** It is also read from the superseded mutations, which are stored for an undo. Replicas keep their metadata when they filter identities.
- **Tests:** `TestStoredDeltaKnowsTheNameOfItsDeletedStream`.
- **Cost:** None in stored formats.
