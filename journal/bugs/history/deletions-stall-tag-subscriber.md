# Deletions of unselected streams stalled a lagging subscriber by tag

**Found by** an independent tester (a model), in [an unreleased fix](slow-tag-subscriber-misses-deletion.md). While a subscriber lagged, 2,000 of 40,000
unselected streams in 4 ranges had their tags updated and were deleted, one at a time. The next write did not arrive within 50 s, against 7.8 s before that fix.

**Cause.** The sender listed the whole range for each update of tags that a deletion followed.

**Fix.** The sender keeps the result of a listing for all deletions that precede it.

**Test.** `TestSlowSubscriberListsARangeOnceForManyDeletions`.
