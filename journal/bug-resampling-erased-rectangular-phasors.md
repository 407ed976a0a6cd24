# Resampling erased rectangular phasors

**Found by** an independent tester (a model).

**Symptom.** At 0.03 Hz off nominal and `rate=1/60`, a steady 230 kV read as 1.2 V, and 92 MW as 0.003 W. The polar form was exact.

**Cause.** Each part was filtered separately, although both oscillate at the offset from the nominal frequency. Interpolation also shortened the phasor.

**Fix.** The resampler converts the pair to a magnitude and an angle, resamples those, and converts back. That covers expressions, searches and reads of the parts themselves.
`rectangular()` of values that are computed from other streams is refused with linear resampling, because their scales are unknown.

**Cost.** A rectangular phasor takes four filters instead of two, and a read of one part also reads the other. Parts without common times give a warning instead of rows.

**Test.** `TestQuantities/ResampledRectangularPhasors`.
