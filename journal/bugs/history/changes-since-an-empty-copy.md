# An unchanged stream was reported as changed for all time

In one run of `TestSiteLoss`, `changes` reported all time for a stream without a write since a snapshot. It omitted nothing, but a job would recompute the whole stream.

A partial snapshot stored no root for a range without a selected stream, and so lost its version. A stream that had been deleted before the snapshot then counted as deleted after it.
The failing stream was the one that the recorder deletes. Such a root now keeps its version, which `TestDeletionBeforeAnEmptyCopyIsNoChange` checks.

The first guess was that the snapshot held a flush whose commit the owner had not yet seen, and d9fd8b0c added a retry for that. A review showed that a snapshot takes its roots from the owner's own state, so the retry was removed.
