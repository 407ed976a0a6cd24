# The tag `scale` was ignored for a phasor in `kV L-N`

**Found by** an independent model tester.

**Symptom.** 100 kV with `scale=1.27` was sent as 100,000 V, and as valid. So was a `VA_MAG` without a unit. Quantities, searches and COMTRADE exports share that calibration.

**Cause.** The publisher and the calibration had different rules for what is a voltage or a current.

**Fix.** The rules of the publisher moved to `phasor_parts.go`, and the calibration uses them. An `angle_offset` of a part such as `VA_REAL`, which was ignored, is now refused, because only `.real` and `.imaginary` find their other part.

**Tests.** `TestPhasorWithAQualifiedUnitOrNoneIsScaled`, `TestScaleAppliesToEveryFormOfAPhasor`.
