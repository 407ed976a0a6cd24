# A catch-up by tag omitted the points after a repeated deletion

**Found by** a model that read the code. A developer (a model) reproduced it in a unit test, not on a cluster.

**How it showed.** An interval of a stream was deleted and written again, and the stream lost its tag. A subscriber took its cursor during the flush of these changes.
A catch-up repeated the deletion and was interrupted, and the flush committed. The next catch-up did not send the points, so the subscriber lacked them permanently.

**Cause.** The second catch-up covered the deletions after `StampVersions.Committed`, but only in the streams that had matched after the later `Since`.

**Fix.** It also reads the streams that matched, and had a deletion, after `Committed`. It can therefore deliver their later writes, although they no longer match.

**Test.** `TestPointsFollowARepeatedDeletionOfAStreamThatLostItsTagBeforeTheCursor`.
