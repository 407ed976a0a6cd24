# A gap of an unwrapped angle failed a large resampled join with a tolerance

**Found by** an independent model tester, as what remained of [an earlier fix](unwrap-fails-resampled-join.md).

**Cause.** The scan that reads ahead in a gap started its own pairing, two tolerances earlier. The first scan had evaluated each quantity up to another time, so the counts of turns fitted no common start, and the join failed with `too_large`.

**Fix.** The second scan continues from a copy of the first one's queues, at the next stored row. That replaces the earlier start for all quantities.

**Cost.** None measured. The copy has the queued points of up to 128 quantities.

**Test.** `TestGapsOfUnwrappedAnglesDoNotLimitAResampledJoinWithATolerance` compares the result with that of a join that never reads ahead. It also passed once with 300 seeds.
