# An InfluxDB organization claims a field of another's series (partly open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After `north` wrote `pmu v=1`, `south` got 204 for `pmu f=9`. The line `pmu v=2,f=50,rocof=0.1` of `north` then got 400, and stored neither `f` nor `rocof`.
- **Cause.** The gateway infers the owner of a series from the fields in the request, and one foreign field made the whole series foreign.
- **Fix.** A request that also has a field of its own organization in that series can add fields, so `rocof` is stored.
- **Open.** `south` still claims `f`, and `north` gets 400 for that field until its tag `influx_org` is changed. No point is overwritten.
  The fields of a series have unrelated IDs, so finding them needs a listing of all ranges. That was not tried: every request with a new stream would scan all names, and wait while any range is unavailable.
- **Tests.** `TestOwnerAddsFieldsToASeriesWithAFieldOfAnotherOrganization`, and the expected failure `TestLoneNewFieldOfAnotherOrganizationsSeriesIsRefused`.
