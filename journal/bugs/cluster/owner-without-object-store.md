# Nodes that could not use the object store kept their ranges

**Found by** an independent reviewer (a model) and two independent testers (models).

| Fault | Before | After, in one run on real processes |
| --- | --- | --- |
| The S3 requests of one node hang | It kept its ranges for 64 to 86 s, and writes stalled for 43 to 74 s. | 16.7 s, and a longest stall of 0.8 s |
| One node is cut off from the store between two flushes | Its queries failed for 365 s. | 22 s |
| Four of ten hosts get status 403 | They kept their ranges until the journal refused all writes. | They lose their ranges, and writes continue. |

With a hung mount, the node kept its ranges without a limit, and the status listed no problem.

**Cause.** Only a flush that had returned an error counted as failing. Failures on more than three hosts always counted against the store, and throttling on up to three never did.

**Fix.** A flush fails once it has made no progress for 5 s, including its wait for the confirmation of the store. A probe fails at its timeout, even if its call never
returns, and a failed probe counts like a failed flush. `placement/store_faults.go` decides whom to blame from two new facts: whether the store has throttled
the node, and whether a write of one byte fails too. An overloaded store accepts that write, so nodes for which it fails are sealed in any number. They are also excluded
beyond the usual half, because they would otherwise get their ranges back. No node is sealed for 30 s after all have failed, because requests that hung in an outage end at different times.

Sealing one host at a time without that distinction was rejected: an overloaded store would then get a takeover every 10 s.

**Cost.** Each node lists the checkpoints every 5 s instead of every 10 s. A failing node adds a listing and a write each second, and its failure makes other nodes flush early.
If each 24 MiB upload of one node takes over 15 s while others flush, that node loses its ranges. `NodeStatus` has four new fields, whose absence selects the earlier rules.

**Tests.** `TestFlushWithoutProgressCountsAsFailingBeyondTheEndOfItsJournal`, `TestProbeThatIgnoresItsTimeoutCountsAsFailingUntilItReturns`, and those of `placement/store_faults_test.go`.
