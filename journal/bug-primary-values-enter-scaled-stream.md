# Primary values enter a stream that has a scale

**Found by** an independent tester (a model).

**Symptom.** After a CSV import into a stream with `scale=600`, a quantity reads 72 kV as 43.2 MV.

**Cause.** `checkScale` compares nothing if the file states no scale.

**Fix.** None has been tried. The bug is open.

**Test.** None yet.
