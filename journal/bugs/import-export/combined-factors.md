# A conversion beside another factor was applied twice

**Found by** an independent tester (a model), in the unreleased fix of [units](../quantities/quantity-units.md).

**Symptom.** Power from `"kV" * 1000 / 1.732` was 1,000 times too large, and `deg(("a" + "b") / 2 * 180 / 3.14159)` 57 times. `3 * real_power(V, I) / 1e6` had the unit W.

**Cause.** A conversion was recognized only if the product of all factors equaled it.

**Fix.** Powers of 1000 are tracked apart from other factors. A factor that is large enough to include a conversion removes the tag `unit`, and is refused
where the result would depend on its meaning. Rounding it to the nearest conversion was rejected: a transformer ratio can have any value.

**Test.** `TestQuantityRules/CombinedFactors`.

**Cost.** With a unit such as kV, a large factor must be applied to the power instead of its arguments.
