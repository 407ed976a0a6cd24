# The InfluxDB organization check raced, dropped batches and stopped writes

- **Found by:** An independent tester (a model). The race was a known issue.
- **Symptom:** Two organizations that created one stream at once both stored points. One conflicting stream, or `orgID` followed by `org`, refused a whole batch.
  After a takeover without the object store, a write with `org` got 503 after 30 s.
- **Cause:** The first points created the stream, the check returned one error for the request, and it always needed the stored tags.
- **Fix:** A client can send `KIND_DESCRIBE`, so the gateway creates a stream, reads its owner, and only then writes. It drops only the conflicting series, and does not
  compare a name with an ID. While the tags are unreadable for 2 s, the last owner that this gateway saw may write. A cache that replaces the read was rejected, because it hides
  every change of the tag. A creation by an update of tags was rejected, because the last update wins.
- **Tests:** `internal/gateway/httpapi/influx_organization_test.go`, `testInfluxOrganizations`.
- **Cost:** One more journal write for a request with new streams. A write takes 2 s in that outage. If the tag is changed and becomes unreadable before the former
  owner's next write, that owner can write until it is readable again. The race remains for streams on a node of an earlier release.
