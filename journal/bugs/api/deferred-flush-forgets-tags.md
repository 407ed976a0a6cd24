# A subscriber by tag missed the writes of a damaged stream

**Found by** an independent tester (a model), before the release of deferred mutations. A stream with a damaged leaf got a tag and a point, and lost the tag,
within one flush. A subscriber of that tag that caught up later did not receive the point, and got no error.

**Cause.** Deferred blobs used the encoding of undo records, which omits the tags that a delta has set and replaced.

**Fix.** They use the encoding of the journal, which they replace.

**Test.** `TestDeferredMutationsKeepTheirReplacedTags`.
