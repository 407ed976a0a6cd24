# A quantity ignored everything after `//`

**Found by** an independent tester (a model).

**Symptom.** `"VA"//2` returned the values of VA.

**Cause.** The parser of Go skips comments.

**Fix.** An expression with a comment is refused.

**Test.** `TestQuantities/CommentsAreRefused`.
