# A missing caller or a malformed delegation had every right

**Found by** a review by a model, from reading. No request is known that reached either case.

**Cause.** A context without a caller gave the zero `Caller`, which has no prefixes. The parser of `Phasordb-On-Behalf-Of` ignored its errors, and so dropped a prefix that it could not decode.

**Fix.** Queries, lists and subscriptions refuse a context without a caller. A server refuses a delegation that is malformed, repeated, or lacks an actor.

**Tests.** `TestCallWithoutACallerIsRefused`, `TestMalformedDelegationIsRefused`.
