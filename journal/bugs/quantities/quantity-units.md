# Operators discarded units and transformer sides

**Found by** an independent tester (a model).

**Symptom.** Three-phase power with a negated current was 61.0 MW instead of 91.4 MW. The product of two secondary streams with equal ratios was 480 instead of 6,912,000.

**Cause.** Every product lost its unit, which then matched any. Operands of one side were never converted, although a product does not keep their ratio.

**Fix.** A term tracks its dimension, scale and constant factor. Products and quotients of streams use primary values.
Keeping the unit under every factor was rejected: `"kV" * 1000` is the usual conversion to volts. Power refuses such a factor as ambiguous.

**Tests.** `TestQuantityRules/UnitsOfOperators`, `TestGeneratedQuantitiesEqualTheReference`.

**Cost.** Sums such as `"V" - 0.5 * "I"` are refused, and need `per_unit`.
