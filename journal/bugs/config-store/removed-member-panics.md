# A removed coordinator panicked

**Found by** `TestGrowToSixAndShrink` in CI, and then by an independent model tester, whose script showed it in 4 of 4 runs.

**Symptom.** `phasordb remove --coordinator` of a running coordinator, while clients requested the status: `panic: failed to find local ID in cluster members`.

**Cause.** etcd deletes its own member when it applies the removal, and serves for one more second. `Maintenance.Status` looks that member up, and so does etcd's own interceptor,
after a check that races with the removal. The request gate closed only when etcd began to stop, ran after that interceptor, and gave up on a request after 2 s.
The promotion of a learner made the same lookup every 20 ms, and three reads of the database had no guard or their own.

**Fix.** `guardCall` replaces the gate and the separate guard. It refuses a removed or stopping member, keeps the database open for as long as the call runs, and cancels the call at a stop.
It recovers from a panic only once the member is no longer listed. It is the outermost gRPC interceptor, and also covers the peer handler and the coordinator's own calls.
Streams get only the check of the membership, because one that waits for a paused client would block the stop.

**Cost.** One goroutine for each unary request. It was not measured.

**Test.** `TestRemovedMemberRefusesStatusRequests`.
