# Giving up one catalog expires the cursors of other streams

**Found by** an independent tester (a model).

**Symptom.** After `verify --drop-damaged` on a range with only `other/a`, a subscriber of `site/` that resumes gets `not_found`. No stored point is lost.

**Cause.** By reading, `losesCatalog` advances the horizon of the range, and the check of the horizon ignores the selection.

**Fix.** None has been tried. The bug is open.

**Test.** None yet.
