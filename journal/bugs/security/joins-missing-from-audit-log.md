# Reads through a join were missing from the audit log

- **Found by:** an independent model tester.
- **Symptom:** `aggregate` without windows, and `windows` with a quantity or a `rate`, had no `export` entry as JSON. The entries of `raw` with a quantity and of `join` by a tag had no IDs, so `audit --stream` listed them for every stream.
- **Cause:** a join fetches its pages itself, and did not report its streams to the observer of reads, as the other two ways to fetch pages do. Every quantity is a join.
- **Fix:** it reports them before its first page.
- **Test:** `TestJoinReportsItsStreamsBeforeItReads`.
- **Cost:** the first such read of a stream waits for its entry, like any other.
