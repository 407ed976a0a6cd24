# Snapshots and undos hung while two nodes could not reach each other

**Found by** an independent tester (a model). With two of four nodes cut off from each other, up to 8 of 12 snapshots and undos got no reply. Writes and queries worked.

**Cause.** The client passes the call to a random node, whose `CallOwners` called each owner only directly, up to 800 times. Data backups use the same code.

**Fix.** `CallOwners` probes its path before a retry, and every second during a call. If two probes fail while the owner answers through another node's tunnel,
it repeats the call through that tunnel. A silent path delays the call by about 7 s.

**Test.** `TestScenarioUndoSucceedsOnANodeThatCannotReachTheOwner`.

**Open.** Another independent tester (a model) saw 4 undos without a reply for 45 s, when the partition began at about the time of the request. The two that were checked had taken effect.
The hop from a client or gateway to its random node ends only if that node loses its ranges. No fix was tried. `TestUndoLeavesANodeWhosePathBecomesSilent` is an expected failure.
