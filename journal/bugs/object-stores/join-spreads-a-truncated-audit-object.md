# A join replaced an intact audit object by a truncated one

**Found by** reading [the fix that copies audit entries from a joining store](join-omits-audit-entries-of-the-joining-store.md). A test then showed it.

**Symptom.** A new store has a truncated audit object from an interrupted copy. The synchronized store lacks its volume during one listing. Both stores then have only the truncated object.

**Cause.** The join took an object that the listing omitted for one that only the joining store has, and uploaded it everywhere without a check.

**Fix.** It copies the object only if that has the digest in its name. An intact copy can replace nothing better.

**Test.** `TestJoinReplacesNoAuditEntryByATruncatedCopy`.

**Cost.** None.
