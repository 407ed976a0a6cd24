# An InfluxDB organization whose claim was refused could overwrite the owner's points

- **Found by** an independent tester (a model), on real processes, before a release had it.
- **Symptom.** Two organizations claimed an untagged stream through different nodes, and one got 503. If the tag then took over 2 s to read, its retry got 204 and replaced the other's point.
- **Cause.** The gateway cached the requester as the owner of an untagged stream before its claim. Since [claims are conditional](influx-untagged-stream-has-no-owner.md), a refused one
  skipped the second read, which had removed that entry.
- **Fix.** The gateway caches an owner only once it has read that owner's tag.
- **Test.** `TestOrganizationWhoseClaimWasRefusedWaitsWhileTagsAreUnreadable`.
