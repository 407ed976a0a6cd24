# An abandoned HTTP write replaced later acknowledged writes

**Found by** an independent tester (a model).

**Symptom.** One thread of the Python client wrote 1.0 while a node was cut off for 2 s, or paused. It then corrected 800 points and deleted 800.
Every call succeeded. When the fault ended, all 1,600 points had the value 1.0 again.

**Cause.** The client repeated the write on another node. The first node kept its attempt in the shared `Writer` after replying 503, or read it from
its socket after the pause. The two attempts had different producers, so no owner could order them.

**Fix.**

- The header `Phasordb-Attempt` carries a request ID, an attempt number and a stamp to the owners, which refuse a superseded attempt
  ([protocol](../../../docs/internals/protocol.md#attempts-of-http-requests)). It covers writes, deletions and updates of tags.
- For clients without it, a node cancels the write of a request that has ended, and does not start a request whose connection is closed. It replaces a stalled
  connection that has sent a canceled write. On Linux, closing a write connection resets it, so the kernel does not deliver its bytes after a partition.

Rejected: cancellation alone, because an attempt can wait in a proxy. Deadlines, because safety would depend on clocks. A table with evictions, because
the stamp would have to advance at each of them, and a revision does not in an idle cluster. A record of each retry in the config store, because writes must continue without that.

**Tests.** `TestAbandonedRequests` in `internal/gateway/httpapi`, `TestNoAttemptOfARequestTakesEffectAfterItsSuccess` in `test/modelcheck`,
`attempt_test.go` and `cancel_test.go` in `writequeue`, and `test_retry_of_a_write_supersedes_the_abandoned_attempt`.

**Cost.** A Python client uploads its first request two or three times, and a request again if one of its ranges has moved since the last refusal. The protocol has new optional fields, and
nothing new is stored. The protection is complete only when all nodes are upgraded. A client that shuts down its sending side before the reply can get 503.
