# The median base was a median of means

**Found by** an independent model tester.

**Symptom.** `relative_to=median` missed 2 of the 100 sags in the LBNL records: its base was 281.5 V, and the median 283.7 V. In records whose sags last a third of each, the base was 80 instead of 100.
With 16 or more streams, one with an ambiguous base was searched with its tag `scale` applied twice.

**Cause.** The base was the median of the means of 32 windows, and in a stream of records each mean includes a sag. The windows were calibrated in place, and an error led to a second estimate from them.

**Fix.** The base is the median of the samples, or of a stratified sample of them beyond 524,288 points ([decision](../../decisions/median-of-samples.md)). It is computed once for each stream, and its error is kept.
Status and digital words, whose zeros were sags from their flags, are left out with a warning.

**Tests.** `TestQuantityRules/MedianOfRecords` and `AmbiguousBaseInAFleet`.

**Cost.** A stream that can have an excursion has up to 524,288 points read, instead of about 32 leaves. On 3 cores, 64 streams with a sag in an hour at 120 frames/s took 2.0 to 2.1 s instead of 0.11 to 0.24 s, in three runs each.

**Check.** In 27 searches of the LBNL voltages, the base and the number of matching points equal those of NumPy. Release 0.5.0 differed in all 27. For 4 million generated points, the sample gave 7,219.36 V, and NumPy 7,220.02 V.
