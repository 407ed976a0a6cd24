# A token learned the flags of a hidden status stream by replacing it

**Found by** trying other inputs of an independent model tester's case, in which a token had set the tag `status_stream` itself.

**Symptom.** A stream in the prefixes of a token had a status stream outside them, by a tag from an administrator or from release 0.5.0. After its points had expired, the token pointed that tag at a stream of its own.
Queries of the kept statistics then succeeded exactly where its words had the hidden flags. A tag `unit` such as `/V` selects a hidden status stream too, because it shortens the prefix of the device.

**Cause.** Only the new value of a tag was checked, and only that of `status_stream` and `status_column`.

**Fix.** The owner compares the status stream that the stored tags select with the one after the update, and refuses to replace one outside the prefixes. The check that precedes an update of several streams includes that.

**Not repaired.** If a token has replaced the tag under 0.5.0, the kept statistics do not say whose flags they have, so it can still query them.

**Tests.** `TestHiddenStatusStreamIsNeverReplaced`, and the part `StatusTags` of `TestTokens`.
