# A new stream with an own ID of version 5 or 8 blocked the writes of other HTTP clients in an outage

**Found by** a review of the [comparison of names](../../decisions/owner-compares-names.md), before a release had it.

**Symptom.** Without a quorum of the config store, the write of such a stream waits, because its ID must be recorded first. Other clients' writes with their own IDs to that range then waited for 30 s, or got 503.

**Cause.** A gateway gave all requests with own IDs one `Writer`, which holds back a whole range while one of its mutations waits.

**Fix.** The gateway asks once whether each such stream exists. A request that creates a derivable ID, or whose names cannot be read within 1 s, goes to a further `Writer`.
A failed write makes the gateway ask again.

**Rejected.** The owner could fail that one mutation instead. But a recording takes over 250 ms in a healthy cluster too, so ordinary first writes would get 503.

**Tests.** `TestNewDerivableIDBlocksNoOtherWriteWithAnOwnID` and `TestOnlyWritesThatCanWaitForAnOutageHaveTheUncertainWriter`.

**Cost.** One query for the first write of each stream with its own ID through a gateway, and up to two more connections to each node. The creation itself still waits for both stores.
