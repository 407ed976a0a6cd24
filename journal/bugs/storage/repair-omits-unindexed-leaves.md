# A repair did not save the leaves of an object with a damaged index, nor all statistics

- **Found by:** a model, from reading the code (known issue L34).
- **Symptom:** `verify --drop-damaged` gave up points without saving them if the header or the index of their object was damaged too, as after a truncation. That included an object whose second index was intact,
  unless a `verify` of all ranges had repaired it first. A later one repaired it, and the garbage collector could then delete it. The circular means and the statistics without flagged samples were never saved.
- **Cause:** the search skipped each damaged index, and had a list of five statistics.
- **Fix:** it uses the second index. Without one, it tries to decode a leaf at each byte, and saves each sequence of leaves under a generated ID, once for all ranges. It saves the other statistics too.
- **Failed first:** of 1 MiB of random bytes, 6,543 parts decoded as leaves. A short leaf must now equal the encoding of its points, which 132 of them did. The test with 100 streams gets 4 false files of one point.
- **Tests:** `TestLeavesOfATruncatedObjectAreSavedOnce`, and in `TestSavePoints` the parts `node_above_an_object_with_a_damaged_header` and `statistics_of_expired_points`.
- **Cost:** each repair reads and searches every object without an index. Bytes that are no leaves take about 2 s for each MiB.
- **Also changed:** the found points were sorted again for each extent, which is quadratic after many overwrites. They now are when their number has doubled. A tester saw a repair take 4 minutes, which was neither profiled nor repeated.
- **Limit:** a leaf with non-finite values has no certain end unless another leaf follows. Such a last leaf is omitted, and its object is kept.
