# A unit before a label was ignored

**Found by** an independent tester (a model).

**Symptom.** `Voltage [kV] (Bus 1)` had no unit, so its difference from a column in V was accepted. `Voltage [kV] (A)` got the unit A.

**Cause.** Only the last brackets of a name could hold its unit.

**Fix.** A known unit in the brackets before the last counts if those can be a label. If either can be a phase, as in `I (V) (A)`, there is no unit.

**Test.** `TestUnitMayPrecedeALabel`.
