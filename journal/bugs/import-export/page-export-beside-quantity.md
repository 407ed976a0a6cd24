# The page's export and minimum differed from its plot

**Found by** an independent tester (a model).

**Symptom.** Beside a quantity, an export had 480 of a stream's 600 points, without the minimum of the sag, and moved times by 0.3 ms. The legend put the minimum of a quantity at a flagged sample, where it has no point.

**Cause.** A `join` applies a quantity's default status mask and tolerance to all columns, and the page ignored its warnings. The search for the time of a minimum sent `exclude_status=none`.

**Fix.** The page sends `apply_to=quantities`, which limits both to the quantities, and shows the warnings. The search uses the parameters of the plot.
Changing the default of `join` was rejected, because it is documented, and programs rely on it.

**Tests.** `TestExportBesideAQuantityHasTheStoredPoints`, `TestMinimumOfAQuantityIsNotAtAFlaggedSample`.

**Cost.** Beside a quantity, streams with different clocks no longer share rows in an export.
