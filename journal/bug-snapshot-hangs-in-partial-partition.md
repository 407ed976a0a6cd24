# Snapshots and undos hang while two nodes cannot reach each other (open)

**Found by** an independent tester (a model). With two of four nodes cut off from each other, up to 8 of 12 snapshots and undos got no reply. Writes and queries worked.

**Cause.** The client passes the call to a random node, whose `CallOwners` calls each owner only directly, up to 800 times. Data backups use the same code.

**Fix.** None was tried. The node would have to relay its calls, or tell a partition from a takeover and fail early, so that the client tries the next node.

**Test.** `TestScenarioUndoSucceedsOnANodeThatCannotReachTheOwner`, an expected failure.
