# The sampled size of a snapshot misses one large stream

**Found by** a review of the code by a model. The test reproduces it.

**Symptom.** In a long list, `size_bytes` is wrong by over 25% if overwrites of one stream hold most of a snapshot's space, while all ranges have changed.

**Cause.** The list measures a sample of the changed ranges, which omits that stream's range or multiplies it.

**Fix.** The ranges are grouped by the order of magnitude of their changed points, which the live catalog shows. Each group has its own sample.

**Second fix.** Appends to many small streams gave the other ranges the same magnitude. The groups now also differ by the changed points of their largest stream.

**Tests.** `TestSampledSizeOfASnapshotIncludesOneLargeStream`, `TestSampledSizeOfASnapshotIncludesOneLargeStreamAmongLargerAppends`.

**Cost.** A list compares at least one range of each group, and there are more groups.

**Open.** A catalog does not tell overwrites from appends, so neither fix helps if other streams have each received as many new points:
`TestSampledSizeOfASnapshotIncludesOneOverwrittenStreamAmongEquallyLargeOnes`. An exact list compares every stream of up to 128 snapshots. `MeasureSnapshot` does so for one.
