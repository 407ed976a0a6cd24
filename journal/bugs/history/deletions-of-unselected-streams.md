# Selections by tag reported the deletions of other streams

**Found by** the developers (models). A catch-up and `changes` reported a deleted stream that never had the tag.

**Cause.** The history of a range had no tags of deleted streams. A catch-up consulted undo records, which often prove nothing, and `changes` consulted nothing.

**Fix.** A flush records the names and tags that it deletes. Both requests use one filter, which keeps each deletion whose past is unknown.

**Cost.** Format version 4. The catalog keeps those tags for as long as it remembers the deletion.

**Second fix.** A deletion that cannot be undone discarded the unflushed tags, and any other lost the values of changed tags, so both still reached other selections.
The delta of a deletion now keeps up to 256 such tags and names, among its replaced tags, where the third release accepts them.

**Open.** A catalog from before `finalize` has no tags of deleted streams, and omitting a deletion without that proof could leave deleted points in a mirror:
`TestCatchUpByTagOmitsAPermanentDeletionThatWasFlushedBeforeTheFinalization`.

**Tests.** `TestCatchUpByTagOmitsARecreatedStreamThatIsNewerThanTheCursor`, `TestChangesByTagOmitADeletedStreamThatNeverHadTheTag`,
`TestCatchUpByTagReportsADeletionOnlyForTheTagsThatItDiscards`.
