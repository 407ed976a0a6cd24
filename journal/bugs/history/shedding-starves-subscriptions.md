# A node that shed work starved its subscriptions

**Found by** a review of the shedding of work, and shown on virtual time.

**Symptom.** While live frames were late, an event of an HTTP subscription waited for over a second behind eight exports. Catch-ups, on which alarms depend after a takeover, waited in the same way.

**Cause.** Subscriptions were in the class of long queries, and all of those shared as little as 1/32 of a processor.

**Fix.** They have a class of their own with the same weight. While work is shed, it gets its own processors, and at least a quarter of one.

**Still open.** Subscriptions that need more than that fall behind until the overload ends. Without any limit they would take the time of the late writes that they are to deliver.

**Tests.** `TestSheddingOfExportsDelaysNoHTTPSubscription`, which was an expected failure, and `TestShedding`. `TestKnownIssueSheddingLimitsALargeSubscription` is an expected failure.

**Cost.** An overloaded node with subscribers leaves up to half a processor less to its writes.
