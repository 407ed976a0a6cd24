# An acknowledged point within a kept window was discarded

**Found by** an independent model tester. Three files of one minute were imported out of order. The sag in the second was in no statistic and no `raw` result, without a warning.

**Cause.** An expiry took every point between the first and the last time of a stored rollup for a repetition.

**Fix.** It deletes such points only if they have the rollup's first and last time, count, largest gap and statistics. Any others stay as points until the statistics expire, so `raw` returns them, and windows report them.
A node remembers up to which time a stream has only such points, and checks that against the change history. Otherwise each step would read them again, and a long correction would stop the stream's expiry.
A rollup also ends at a gap of at least 1 s and 8 periods, so the backfill of an outage, as in the reported case, becomes a rollup of its own and is in the windows. Ending at every lost frame would double the size of windows of 1 s at a loss of 1% (calculated).

| Rejected | Reason |
| --- | --- |
| Add the points to the rollup | A rollup lacks the times, so a partial repetition would count twice |
| Refuse the write | Each write would need the stream's rollups, and one that is buffered while the rollup is committed would still be discarded |

**Cost.** The late points keep their space, and a node reads them once after each start. The preview of a rule counts them as deleted. No format changes.

**Tests.** `TestBackfillOfAnOutageGetsItsOwnRollup`, `TestLatePointsInRollupsStayUnlessTheyRepeatThem`, and `TestRollupsMatchTheModel`, whose model had discarded them too.
