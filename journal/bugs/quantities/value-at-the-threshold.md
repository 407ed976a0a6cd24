# A value at the threshold was an excursion

**Found by** an independent model tester.

**Symptom.** With `scale=0.01`, the stored value 6410 was an event of depth 0 for `above=64.1`. Likewise, 55 was below 0.55 of `nominal=100`.

**Cause.** The threshold of the stored values was a rounded quotient, and a relative threshold a rounded product.

**Fix.** `invertConversion` bisects the float64 values for the exact boundary of the condition on the converted value. Steps with `math.Nextafter` would not do, because with a large offset millions of stored values convert to one.

**Tests.** `TestInvertedThresholdMatchesTheSameValues`, `TestQuantityRules/ValuesAtTheThreshold`.

**Cost.** 64 comparisons for each stream and conversion.
