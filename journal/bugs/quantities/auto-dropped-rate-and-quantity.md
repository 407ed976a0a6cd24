# exclude_status=auto dropped rate and quantity

**Found by** an independent tester, who compared row counts.

**Symptom.** With `exclude_status=auto`, `raw`, `batch/raw` and `join` ignored `rate`, and did not compute a `quantity`.

**Cause.** The lookup of the default status streams built a new dataset of stored streams, which replaced that of the analysis.

**Fix.** An analysis already omits flagged samples, so it keeps its dataset.

**Tests.** `TestFleetQueries/LongScans`.
