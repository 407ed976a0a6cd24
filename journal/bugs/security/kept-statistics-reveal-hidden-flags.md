# Kept statistics revealed the flags of a hidden status stream

**Symptom.** A token for `open/` wrote the values 1, 2, 4 and 8 with the tag `status_stream=secret/status`, at times that a rule with statistics then expired.
It changed the tag to a status stream of its own, and read the mean 13/3. That showed which of the four times the hidden stream flags.

**Cause.** A query treats a hidden status stream as absent. An expiry runs without a token, and stores what the tag selects.

**Fix.** A token with prefixes cannot store `status_stream` or `status_column` if that selects a stream which it could not change, by name or by the suffix `@UUID`.
An administrator can still link a stream to any other.

**Test.** `StatusTags` in `test/securitytest`. The test of prefixes had written such a link with the restricted token, and now does so as an administrator.
