# `nearest` beyond a partial snapshot had no warning

**Found by** an independent tester (a model).

**Symptom.** For a time outside the interval of the snapshot, it returned the point at the edge without a message.

**Cause.** Only the queries with an interval checked the coverage.

**Fix.** `nearest` has the warning `partial_snapshot`, like the other reads of points.

**Test.** `TestQuantities/PartialSnapshotCoverage`.
