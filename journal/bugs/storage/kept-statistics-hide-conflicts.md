# Kept statistics did not report conflicting values

**Found by** reading the code.

**Symptom.** Windows over a backward step of a device's clock had the warning `conflicts` until their points expired. The same statistics of the preferred run then had none.

**Cause.** The expiry summarized only the preferred points, and a rollup had no field for the others.

**Fix.** From format version 6, a rollup counts its conflicting times, and so do the summaries above it. Only a leaf with such a time has the new column, so all others keep their bytes.
A page of rollups omits the column and is marked instead, because a client of 0.5.0 decodes those pages.

**Cost.** The expiry reads the leaves with a conflict twice. The losing values still expire with the points, as the rule demands. Statistics from before the finalization have no count, and nothing can restore it.

**Tests.** `TestChangesOfRetention/KeptStatisticsReportConflicts`, `TestBlockWithConflicts`.
