# One node's clock jump expired recent cursors

**Found by** an independent tester (a model). A node's clock was 31 days ahead during one write. A cursor that was seconds old then failed with `not_found`.

**Cause.** A flush measured the age of the history by its stamp, which keeps the highest time of the node's clock.

**Fix.** A flush forgets deletions and omits marks by the earlier of the node's present time and the [median of its journal group](slow-clock-ends-undo-period.md).
A slow clock could make new marks look old, so the stamp of a flush is also at most an hour behind that median.

**Tests.** `TestStampsOfAFastClockExpireNoCursor`, `TestFlushStampOfASlowClockFollowsTheLatestTime`.
