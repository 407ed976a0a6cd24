# A query with `start` and without `end` did not report expired points

**Found by** an independent model tester. `windows` and `aggregate` with `max_windows`, and `completeness`, were empty without a warning.

**Cause.** The omitted end was replaced by that of the remaining points, which made the interval empty. Only an omitted start caused a separate check.

**Fix.** Either omitted bound causes the check, at the start of the query. It costs such a query one round trip.

**Test.** `TestChangesOfRetention/OpenEndWarns`.
