# Quantities silently lost points

**Found by** an independent tester (a model).

**Symptom.** With `tolerance`, an unrelated column left a quantity 200 of its 300 points. Two PMUs with different time bases gave a tenth of their points, with no message.

**Cause.** All inputs of a query shared one join. Only the absence of any common time was reported.

**Fix.** The streams are joined exactly, each quantity pairs its own inputs, and the results are paired last. The warning `unpaired_points` counts what remains.
A separate join for each quantity was rejected for its memory, and a default tolerance because it is a guess.

**Tests.** `TestGeneratedQuantitiesEqualTheReference`, `TestQuantityRules/UnpairedPoints`.

**Cost.** An HTTP reply with a quantity of several streams is [held for a while](../api/long-replies-were-spooled.md), because its headers carry the warning.
