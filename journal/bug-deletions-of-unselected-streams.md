# Selections by tag reported the deletions of other streams

**Found by** the developers (models). A catch-up and `changes` reported a deleted stream that never had the tag.

**Cause.** The history of a range had no tags of deleted streams. A catch-up consulted undo records, which often prove nothing, and `changes` consulted nothing.

**Fix.** A flush records the names and tags that it deletes. Both requests use one filter, which keeps each deletion whose past is unknown.

**Cost.** Format version 4. The catalog keeps those tags for as long as it remembers the deletion.

**Open.** A deletion that cannot be undone discards unflushed tags, so it still reaches every selection: `TestCatchUpByTagOmitsAPermanentDeletionOfAnotherStream`.

**Tests.** `TestCatchUpByTagOmitsARecreatedStreamThatIsNewerThanTheCursor`, `TestChangesByTagOmitADeletedStreamThatNeverHadTheTag`.
