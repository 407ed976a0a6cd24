# A resuming coordinator panicked with `error scanning unapplied entries`

**Found by** an independent tester (a model), once, after a kill of all coordinators. With `--election-timeout=20ms` on one busy core, 4 of 950 resumes panicked, and 4 of 990 with 8e01133. Each restart succeeded.

**Cause.** etcd compacts the entries that it has replayed before it reports them to Raft as applied. A campaign in between scans them.

**Fix.** A member starts no campaign while Raft has unapplied entries. None of 2,598 resumes then panicked.
Raft's own timer has no such check. It fires once in 2 to 4 s, and was not seen to meet that interval.

**Test.** `TestCampaignWaitsUntilCompactedEntriesAreReportedAsApplied`.
