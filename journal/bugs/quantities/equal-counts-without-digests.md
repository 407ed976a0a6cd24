# Shifted status words had no warning in kept statistics and old leaves

**Found by** an independent model tester, as what remained of an [earlier fix](missing-words-beyond-the-limits.md).

**Symptom.** Samples and their status words were equally many, but had other times, as after an import with a wrong offset. Once the samples had expired, their statistics lacked the warning `flagged_samples`.

**Cause.** Kept statistics, and leaves from before format version 5, have no digest of their times. Equal counts passed without any comparison.

**Fix.** Such a stream gets the search that sparser streams have: up to 65,536 points are read, and a longer interval is divided into 32, whose counts are compared. A kept window needs words at its first and its last time.

**Cost.** Two more round trips for a query of such a period, and reads of up to a million points.

**What remains.** Parts with equal counts pass, and so do the streams beyond that budget. A complete comparison would make each query of a year a scan of its words, and a warning instead would be in every one of them.
Within a kept window, nothing stored depends on the inner times. Repeating the check after the scan would not cover samples that arrive during the query, because their words can arrive between the two.

**Tests.** `TestEqualCountsWithoutDigestsAreCompared` and `TestChangesOfRetention/ShiftedWordsOfKeptWindows`. `TestKnownIssueEqualCountsWithoutDigests` now has both differences in one part of a long interval.
