# A deletion through an owner with a slow clock removed a whole kept window

**Found by** an independent model tester. With the owner's clock 10 minutes slow and `--raw 1m`, the deletion of 1 s got 200, and all 60 points of its window were gone.

**Cause.** The [check of a deletion](deletion-within-a-rollup.md) skipped each bound that was younger than 45 s on the node's own clock.

**Fix.** It uses the latest of that clock, the median of the journal group, and the expiry clock, which no rollup has been ahead of. So it also holds while all wall clocks are slow, once the node has read the expiry clock.
The check now waits for the group's clocks, as the deletion itself did. The tester's script then got `invalid`, and the window kept its points.

**Tests.** `TestSlowClockLetsNoDeletionRemoveAKeptWindow` and `TestDeletionIsCheckedByTheExpiryClockWhileAllWallClocksAreSlow`.

**Cost.** While one of those clocks is fast, recent deletions need the catalog too.
