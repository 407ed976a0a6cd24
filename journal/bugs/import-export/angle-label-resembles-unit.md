# The label of an angle becomes its unit

**Found by** an independent tester (a model).

**Symptom.** For the columns `Angle (VA)`, `Angle (Colorado)` and `Angle (Oregon)`, the mean of ±179.5° is 0 instead of 180.

**Cause.** `findUnit` accepts `VA`, and matches "rad" and "gon" inside words.

**Fix.** An angular unit must be a whole word, and a name that ends with "angle" takes no other unit.

**Test.** `TestLabelInBracketsIsNoUnit`.
