# Completeness was off by one at unaligned bounds

**Found by** an independent tester (a model).

**Symptom.** `received` exceeded `expected`, or the gaps did not add up.

**Cause.** `expected` was the rounded length of the interval, whatever the phase of the frames.

**Fix.** The expected frames have the phase of the stream's points. A frame just before the start is not missing.

**Tests.** `TestQuantityRules/CompletenessAtUnalignedBounds`.

**Cost.** One lookup of the point before the interval.
