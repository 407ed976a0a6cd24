# An HTTP request that was repeated after a lost reply took effect twice

**Found by** a developer (a model), as the rest of [a tester's find](write-takes-effect-twice.md).

**Symptom.** The reply to a write of the Python client was lost. Another client corrected the visible points, and the repetition replaced the corrections.
With 32 clients, a proxy that lost 5% of the replies, and three kills, that happened to 1,865 of 7,299 corrections.

**Cause.** Attempt numbers only ordered the attempts. Each came through another producer, so the marks of producers did not identify it.

**Fix.** Each mutation of an attempt has a journaled identity that all attempts share ([protocol](../../../docs/internals/protocol.md#attempts-of-http-requests)). The owner skips what the range has,
and stores the rest.

An earlier estimate was that a busy range evicts a request within one flush, so that nearly every retry after a crash would fail. The owner only needs to know that the request began after all
evicted ones, though. The client's start time gives that order, and a wrong one costs only an error.

Rejected: the stamp as that lower bound, because an idle client's is old. A set of IDs in tree storage, which needs a read of the object store for each retry, and still a rule for expiry.
One mark for a whole request, because the model then reports a partly applied one as stored.

**Tests.** `TestAbandonedRequests/RepeatedRequest`, `TestRepeatedRequestsTakeEffectOnceThroughAnotherGatewayAndOwner`, `TestNextOwnerCompletesAFlushedRequestOrRefusesIt`,
`TestFailedAttemptSendsNoLaterMutation`, and `TestRepeatedRequestTakesEffectOnceAndCompletely` in `test/modelcheck`. The history checker now rejects a second effect of a repeated request.

Six runs of the case above with the fix had kills of one and of all nodes, restarts, pauses and frequent flushes. None of 73,213 corrections was replaced, no point was missing, and none of 9,533 writes failed.
In 2,162 cases, the proxy found a request partly applied before its repetition.

**Cost.** Each mutation of an attempt has 22 more bytes in the journal. The record of a range grows by up to 331 bytes, a node's memory by about 50 to 100 MB, and a replica's by 20 bytes for each retained mark.
After a move, a repetition waits for one read from a replica for each range. With kills under requests of 10,000 streams, the slowest write took 2.8 s instead of 2.1 s (one run each, on a shared machine).
A repetition whose mark may have been evicted fails with `may_be_stored`, and the Python client reports that only after `retry_seconds`.

## What stays open

Before `finalize`, a request that is repeated after its range has moved takes effect again, like a resent mutation (`TestRepeatedRequestTakesEffectOnceBeforeTheFinalization`).

The fix first [failed slow writes in a rolling restart](../cluster/slow-write-fails-in-a-rolling-restart.md).
