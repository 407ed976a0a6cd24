# A stream that took the ID of a deleted one hid that deletion

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** After a stream had moved to a name outside the prefixes of a token, `changes` and a resumed subscription omitted its deletion, so a copy kept the deleted points.

**Cause.** Both decided by one name for each ID: the present one, or the last deleted one. A filter by prefix had the same defect without a token.
A subscription also assumed that no hidden stream can share a derived ID, so it could deliver the points of one that did.

**Fix.** `SelectDeletedStreams` decides by every name that the ID has had since the snapshot or the cursor, and reports the deletion under one that the caller selects and may see.
`changes` also reads the name in its snapshot. A subscription treats each ID in the cluster's [set of own IDs](../../decisions/owner-compares-names.md) as possibly shared.

**Limit.** A range remembers 97 former names and tags of a deleted ID. A subscription with prefixes missed a deletion whose name later streams with that ID had displaced.
Tags no longer displace names. After over 97 names, it receives the deletion with only the ID, which reveals that much of a hidden stream. Ending its cursor instead would have let any token that can delete end those of all others.

**Tests.** `TestReusedIDHidesNoDeletion`, `TestManySuccessorsHideNoDeletion`, `TestReusedIDRevealsNoHiddenPoint/DerivedID`, and the part `ReusedID` of `TestTokens`.
