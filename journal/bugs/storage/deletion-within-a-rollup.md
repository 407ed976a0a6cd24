# The deletion of one second removed the statistics of an hour

**Found by** an independent model tester. The request succeeded, and `windows` lacked all 3,600 points of the kept window.

**Cause.** A rollup cannot lose a part of its points, so a deletion removed each one that it overlapped.

**Fix.** The owner refuses a deletion with a bound within a rollup, and names the width. A check of the stored rollups alone would race with the expiry:
a deletion that is buffered while its points are summarized would still remove the new rollup. So the owner also refuses a bound between points of a window that is due, or will be within 15 s.
Earlier deletions are in the flush that precedes the expiry.

**Cost.** A deletion with a bound older than 45 s reads the catalog of its range, which is usually cached. With rollups or a rule with statistics, it also needs a read barrier and up to two leaves for each bound.
If that takes 5 s, the deletion fails as `unavailable`, and the producer's other writes continue.

**Test.** `TestChangesOfRetention/DeletionWithinAKeptWindow`.
