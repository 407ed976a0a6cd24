# Two InfluxDB organizations overwrote a stream without `influx_org`

- **Found by** an independent tester (a model).
- **Symptom.** A stream that a write without `org` had created accepted the points of every organization. A former owner could also write while a changed tag was unreadable.
- **Cause.** Only a creation set the tag. The last known owner was trusted even in a bucket of several organizations.
- **Fix.** The first write with `org` sets the tag, and reads it again before and after its points. The last known owner is trusted only if the gateway has seen no other organization in that database.
  Updates of tags are not conditional, so two simultaneous first requests can both store points. A change of the tag that this gateway has no sign of still goes unnoticed while the tag is unreadable;
  the only alternative stops all such writes in an outage of the object store.
- **Test.** `TestStreamWithoutAnOrganizationIsClaimedOrRefused`, `TestFormerOwnerInASharedBucketWaitsWhileTagsAreUnreadable`, `testInfluxOrganizations`.
  The expected failures `TestOnlyOneOf…` and `TestOnlyOneOrganization…` show the remaining cases, which include a stream with 64 tags.
- **Cost.** One update of tags for each such stream. Writes to a database of several organizations wait while its tags are unreadable.
