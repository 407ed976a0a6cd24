# The lookup of a missing name listed the whole fleet

**Found by** an independent tester (a model), in the unreleased fix of [names](stream-names.md).

**Symptom.** With 100,000 streams and 16,384 ranges on 3 shared cores, a search of 50 streams without status streams took 7 s instead of 0.6 s.

**Cause.** The lookup fetched every stream between the first and the last missing name, and asked all ranges for each page.

**Fix.** The new field `only_own_ids` of `ListStreams` omits the streams that their derived IDs find. An earlier node ignores it, which costs only time.

**Test.** `TestQuantityRules/OwnIDs`.

The lookup still [needs every range](name-lookup-needs-every-range.md).
