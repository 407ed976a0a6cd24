# A slow subscriber by tag missed the deletion of a stream

**Found by** an independent tester (a model). While a connected subscriber lagged, a stream regained its tag and was then deleted.
No `delete` event arrived, so a mirror kept the points.

**Cause.** At an update of tags, the sender decided from the stored metadata. After a later deletion, that is missing or belongs to a successor.
The sender consulted the history only if a later update removed the tag.

**Fix.** The change log also indexes the deletions of streams. If one follows the entry, the sender consults the history as a catch-up does,
and forwards the deletion of a stream that may have matched.

**Cost.** One listing of the range for [all such entries so far](deletions-stall-tag-subscriber.md).

**Test.** `TestSlowSubscriberReceivesTheDeletionOfAStreamThatRegainedItsTag`.
