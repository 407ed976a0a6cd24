# COMTRADE from `raw` and `windows` omitted the calibration

**Found by** an independent tester (a model).

**Symptom.** Secondary, scaled values were declared as primary and unscaled, without a unit.

**Cause.** Only `join` described its columns by the tags.

**Fix.** `raw` and `windows` do so too. A count has no calibration, and a standard deviation has no offset.

**Test.** `TestQuantities/ComtradeOfOneStream`.
