# The sampled size of a snapshot misses one large stream

**Found by** a review of the code by a model. The test reproduces it.

**Symptom.** In a long list, `size_bytes` is wrong by over 25% if overwrites of one stream hold most of a snapshot's space, while all ranges have changed.

**Cause.** The list measures a sample of the changed ranges, which omits that stream's range or multiplies it.

**Fix.** The ranges are grouped by the order of magnitude of their changed points, which the live catalog shows. Each group has its own sample.

**Test.** `TestSampledSizeOfASnapshotIncludesOneLargeStream`.

**Open.** A catalog does not tell overwrites from appends, so the stream is still missed if the other ranges have received as many new points:
`TestSampledSizeOfASnapshotIncludesOneLargeStreamAmongLargerAppends`. An exact list compares every stream of up to 128 snapshots. `MeasureSnapshot` does so for one.
