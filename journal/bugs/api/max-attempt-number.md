# The highest attempt number prevents the retries of other requests (open)

- **Found by** reading the code, and shown on real processes by an independent tester (a model).
- **Symptom.** A client sends a retry with `number` 2^64-1. One later request in 65,536 to that owner must use that number too, until the owner restarts.
  It is stored. If its reply is lost, the Python client's retry fails as `invalid`, with `may_be_stored`. No write is lost or repeated.
- **Cause.** Requests share the entries of an owner's attempt table, and no higher number exists. The product's own clients start from the Unix time.
- **Options, none built.** A lower limit has the same failure at that limit. A retry with the same number would not supersede the abandoned attempt.
  A limit that grows with the time would refuse numbers that the HTTP API permits.
- **Test.** `TestAbandonedRequests/MaxAttemptNumber`, an expected failure.
