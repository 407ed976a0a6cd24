# A token with prefixes changed any stream through `NAME@UUID@UUID`

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** A token for `grid/sub7/` wrote or deleted `grid/sub7/x@V@V`, and so changed the stream with the ID `V`. If that did not exist yet, it was created under the token's
name, and the token read what its real writer then stored.

**Cause.** `HasOwnID` removed one suffix, and derived an ID from the rest. The other suffix stated the same ID, which therefore counted as derived.

**Fix.** An ID is derived only from a name without a suffix. A stored name that this defect can have produced belongs to no prefix, so a captured stream is closed to every token with
prefixes. A query of its ID by such a token fails, because its rightful reader would otherwise take it for empty.

**Cost.** A client removed the second suffix from a name above 1,024 bytes. So a stream that is stored as `NAME@UUID` with 988 to 1,024 bytes is closed to those tokens too.

**Tests.** `TestRepeatedSuffixSelectsNoOtherStream`, and the forged names of `test/securitytest`, on every route that changes a stream.
