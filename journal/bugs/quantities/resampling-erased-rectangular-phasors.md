# Resampling erased rectangular phasors

**Found by** an independent tester (a model).

**Symptom.** At 0.03 Hz off nominal and `rate=1/60`, a steady 230 kV read as 1.2 V, and 92 MW as 0.003 W. The polar form was exact.

**Cause.** Each part was filtered separately, although both oscillate at the offset from the nominal frequency. Interpolation also shortened the phasor.

**Fix.** Where the phasor rotates too fast for its parts, a row comes from its resampled magnitude and angle. That covers expressions, searches and reads of the parts themselves.
A first fix did so for every row, which [distorted phasors near zero](resampling-distorts-phasors-near-zero.md).

**Cost.** A rectangular phasor takes four filters instead of two, and a read of one part also reads the other. A row for which neither form is usable is omitted with a warning.
A query fails if `rectangular()` of computed values rotates too fast.

**Test.** `TestQuantities/ResampledRectangularPhasors`.
