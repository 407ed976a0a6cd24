# A stopping node failed the deletions of a `Writer`

- **Found by** an independent tester (a model), in a test of the [refusal of unaudited operations](deletion-without-audit-entry.md), which introduced it.
- **Symptom.** All nodes restarted after SIGTERM, and the object store worked. A `Writer` without a retry timeout failed its pending deletions with `unavailable: context canceled`, and stored its later writes.
- **Cause.** The end of the node's journal interrupted the wait for an audit entry. The session reported that as a failure of the object store, which tells the producer not to resend.
- **Fix.** That error now ends the session, as any other does, and the producer resends the deletions.
- **Test.** `TestStoppingNodeLeavesADeletionToItsRetry`.
