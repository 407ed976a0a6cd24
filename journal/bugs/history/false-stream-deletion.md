# A subscriber was told that a live stream is deleted

- **Found by:** An independent tester (a model).
- **Symptom:** A catch-up by tag sent the deletion of a stream that existed again, without its points. A mirror ended with 0 of 1,000.
- **Cause:** Every deleted stream was assumed to have matched, and nothing checked whether it existed again.
- **Fix:** The node finds the names and tags that the stream had after the cursor, and omits the deletion if none matched. If one did, or if they are unknown, the points
  of the recreated stream follow. Omitting every recreated stream was rejected, because its earlier subscribers need the deletion.
- **Tests:** `TestPointsFollowTheDeletionOfAStreamThatExistsAgainWithAnotherTag`, `Test*DeletionReachesOnlyTheSubscribersThatSelectedTheStream`.
- **Cost:** A catch-up can deliver all points of a recreated stream that it does not select.
