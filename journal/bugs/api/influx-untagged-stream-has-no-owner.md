# Two InfluxDB organizations overwrote a stream without `influx_org`

- **Found by** an independent tester (a model).
- **Symptom.** A stream that a write without `org` had created accepted the points of every organization. A former owner could also write while a changed tag was unreadable.
- **Cause.** Only a creation set the tag. The last known owner was trusted even in a bucket of several organizations.
- **Fix.** The first write with `org` sets the tag, and reads it again before and after its points. The last known owner is trusted only if the gateway has seen no other organization in that database.
- **Second fix.** Two simultaneous first requests could both store points, because the last update of the tag won. The claim now has `only_adds_tags`, and the owner's check of an update refuses to replace a value.
  A stream that a concurrent write without `org` has created is claimed too. A stream with 64 other tags accepted every organization, and now refuses each, with the reason.
- **Open.** A node of an earlier release ignores `only_adds_tags`. A change of the tag that this gateway has no sign of goes unnoticed while the tag is unreadable.
  The first version refused those writes, and so [stopped every write with `org`](influx-organization-check.md) after a takeover in an outage of the object store.
  A second attempt removed the trust in the last known owner, with the same result on three nodes: the only organization's write got 503 after 30 s, while a JSON write to the same streams succeeded.
  The gateway receives the same replies whether or not another gateway has changed the tag, so it cannot refuse only the unsafe write. A fix needs a copy of the tag outside the object store, which changes a stored format.
- **Tests.** `influx_organization_test.go`, `testInfluxOrganizations`, `TestConcurrentTagUpdatesKeepTheLimitAndDeletions/OrganizationsClaimAnUntaggedStream`.
  The expected failures `TestOnlyOneOrganization…` show the remaining cases.
- **Cost.** One update of tags for each such stream. Writes to a database of several organizations wait while its tags are unreadable. The request that loses a claim gets 503. A line with `org` can have only 63 tags.
