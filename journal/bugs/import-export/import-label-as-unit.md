# A phase or a signal type below the header became a unit

**Found by** an independent tester (a model), in the unreleased fix of [units](import-mixes-units-and-keys.md).

**Symptom.** With the row `Type,VM,VA`, an angle got the unit VA, so the mean of 179° and -179° was 0. Rows of phases had the same effect. `(per unit)` was no longer a unit.

**Cause.** The first cell below the header that spelled a unit was taken as one.

**Fix.** `A`, `S`, `V`, `W` and `VA` are no units of an angle, nor in a row that has other phases or signal types.

**Test.** `TestLabelBelowTheHeaderIsNoUnit`.
