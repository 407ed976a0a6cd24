# An unchanged stream was reported as changed for all time

In one run of `TestSiteLoss`, with the race detector, `changes` reported all time for a stream without a write since a snapshot of 130 ms earlier. It omitted nothing, but a job would recompute the whole stream.

The cause was found by reading, and not confirmed in that run. A snapshot takes its roots from the config store, so it can have a flush whose commit the owner has not yet seen.
The snapshot's version is then above that of the owner's root, which counted as an unknown history.

The owner now refuses that query with a retryable error, while the flush is under 30 s old. The limit keeps a root that stays older, as after a restore, from failing the query for ever.
`TestChangesSinceAnUnseenFlush` checks both cases.
