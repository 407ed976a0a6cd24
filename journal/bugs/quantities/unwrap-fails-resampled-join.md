# A gap of an unwrapped angle failed a large resampled join

**Found by** an independent model tester, as what remained of [an earlier fix](stopped-stream-fails-resampled-join.md).

**Cause.** The scan that reads ahead in a gap would have changed the count of turns of the first.

**Fix.** It continues from the state of the first scan, which is then restored. It starts only where the first has evaluated no later row.

**Cost.** None measured. **What remains:** with a `tolerance`, the pairing has evaluated each quantity up to another time, and the second scan starts before that. That has [its own fix](unwrap-with-a-tolerance.md).

**Test.** `TestGapsOfSomeStreamsDoNotLimitAResampledJoin`.
