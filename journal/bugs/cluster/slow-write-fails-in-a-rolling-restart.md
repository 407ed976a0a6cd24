# A rolling restart failed a slow Python write

**Found by** an independent tester (a model), as a regression from [the fix of repeated requests](../api/repeated-request-takes-effect-twice.md).

**Symptom.** An upload took 12 s, another client wrote 30 rows per second to the same streams, and two nodes restarted. No reply was lost, but the write failed with `may_be_stored` after a minute.

**Cause.** The first attempt got 412 for the ranges that had moved. The next one counted as a repetition, with the first start time, and the new owner had evicted later marks.
The reply did not say that those ranges had stored nothing, and 16 ranges shared each bit of its `ranges`.

**Fix.** `ranges` has a bit for each range, and says whether any attempt may have stored a mutation in them ([protocol](../../../docs/internals/protocol.md#attempts-of-http-requests)).
If none has, the next attempt is like a first one. The gateway gives such an attempt the time at which its upload ended, so its marks are not the first to be evicted.
The Python client no longer sets `retry` after an attempt that cannot be stored, such as an upload that the gateway's restart interrupts.

Rejected: a client that renews the start time on its own. An owner that has evicted the request's mark would apply it again.

**Tests.** `TestNextOwnerStoresASlowRequestThatNoOwnerHasAccepted`, `TestNextOwnerKeepsTheMarkOfASlowUpload`, `TestRemainderMayBeStoredOnlyIfARefusedRangeMayHaveAMutation`,
`TestAttemptIsRepeatedUnlessItsRemainderIsKnownToBeUnstored`, and two in `python/tests/test_failures.py`. The tester's case stored the write after 24 s in 2 of 2 runs, and failed in one run without the fix.

**Cost.** `ranges` has 2,743 characters instead of 256.

**Limit.** The next attempt is still a repetition if a range moves while the gateway is storing the request in it, or if the gateway exits after the client has sent its last byte.
It then fails if the range has received 16 later requests, has been flushed and has moved. With over 16,384 ranges, a shared bit has the same effect.
A header cannot list the stored mutations of a wide request. `TestNextOwnerCompletesAPartlyStoredRequestAfterManyLaterOnes` is the expected failure.
