# `changes` omitted a stream that was created and deleted after the snapshot

- **Found by:** An independent tester (a model).
- **Symptom:** The query reported it by name, but not by prefix.
- **Cause:** Only the live streams and those of the snapshot were listed.
- **Fix:** `ListStreamsRequest.deleted_since` lists the deleted streams from the history of each range.
- **Tests:** `TestChangesCoverWritesAndDeletionsBeforeAndAfterAFlush`.
- **Cost:** A third listing for each query. A selection by tag also reports deleted streams that had other tags.
