# A unit before a label was ignored

**Found by** an independent tester (a model).

**Symptom.** `Voltage [kV] (Bus 1)` had no unit, so its difference from a column in V was accepted. `Voltage [kV] (A)` got the unit A.

**Cause.** Only the last brackets of a name could hold its unit.

**Fix.** A known unit in the brackets before the last counts if those can be a label. If either can be a phase, as in `I (V) (A)`, there is no unit.

**Test.** `TestUnitMayPrecedeALabel`.

**Regression.** Another independent tester (a model) showed that this fix gave `Voltage [A] (V)` the unit A. A letter that does not fit the quantity in the name, or precedes a certain unit, is now a phase. Test: `TestPhaseMayPrecedeAUnit`.

**Gap.** `Current (A) (L1)` got the unit `L1`, which is now a label.

**Regression.** A further tester (a model) showed that `(V) (percent of nominal)` got the unit V. It has none again.

The same holds for `(kilo A)` and `(kilo-volts)`, whereas `(Mega Solar)` is a label.

**Ambiguity.** Words do not always show which brackets have the unit: `(W) (kilo Wh)` got W, and `[kW] (Mega-Volt Park)` its label. Such a column is now refused. Test: `TestSpelledUnitAfterAPhaseIsNoLabel`.
