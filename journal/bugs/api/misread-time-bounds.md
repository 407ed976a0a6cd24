# `now-6M` and `20240131` selected far more than was meant

**Found by** an independent tester (a model).

**Symptom.** `delete --end now-6M` removed all but the last six minutes. `delete --start 20240131` deleted from 1970.

**Cause.** A relative time was converted to lower case. An integer was doubted only if it was a Unix time in a coarser unit, and never for a snapshot or for `changes`.

**Fix.** Units are case-sensitive, as they already were in durations. Every integer from 1970 on that lies in the year 1970 needs `time_unit`, unless the streams have points there. For a deletion that reaches later points, it always does.

**Test.** `TestParseTimeRejectsInexactAndAmbiguousText`; `testTimeUnit` and `testTimeUnitOfDeletion` in `httpapi`.

**Cost.** One read of the extent of the streams for such a bound. `now-1H` is refused.
