# The sampled size of a snapshot misses one large stream

**Found by** a review of the code by a model. The test reproduces it.

**Symptom.** In a long list, `size_bytes` is wrong by over 25% if overwrites of one stream hold most of a snapshot's space, while all ranges have changed.

**Cause.** The list measures a sample of the changed ranges, which omits that stream's range or multiplies it.

**Fix.** None. An exact list compares every stream of each of up to 128 snapshots, which the sample exists to avoid. `MeasureSnapshot` is exact for one snapshot.

**Test.** `TestSampledSizeOfASnapshotIncludesOneLargeStream` is an expected failure.
