# Snapshots and undos hung while two nodes could not reach each other

**Found by** an independent tester (a model). With two of four nodes cut off from each other, up to 8 of 12 snapshots and undos got no reply. Writes and queries worked.

**Cause.** The client passes the call to a random node, whose `CallOwners` called each owner only directly, up to 800 times. Data backups use the same code.

**Fix.** `CallOwners` probes its path before a retry, and every second during a call. If two probes fail while the owner answers through another node's tunnel,
it repeats the call through that tunnel. A silent path delays the call by about 7 s.

**Test.** `TestScenarioUndoSucceedsOnANodeThatCannotReachTheOwner`.
