# A `write` token could use all snapshots

- **Found by:** reading the code (a model).
- **Symptom:** after a program had created 128 snapshots, which its token cannot delete, an administrator could create none.
- **Cause:** all callers had the same limit.
- **Fix:** the last eighth of each limit needs the scope `admin`. The transaction that begins a snapshot checks that. A node that
  calls another for a token says so in the header of its delegation, which an earlier release ignores.
- **Test:** `TestWriteTokenLeavesSnapshotsToAdministrators`.
- **Cost:** other tokens stop at 112 whole snapshots, and at 3,584 in total.
