# Resampling distorts a phasor that passes near zero

**Open for polar streams. Found by** an independent tester (a model).

**Symptom.** With `rate=1`, the real power of a current that reverses at 0.25 Hz is wrong by 33% of its amplitude. When a purely reactive current drops to 0,
the real power reaches 36% of the apparent power. Release 8e01133 has the first error for polar streams, but is right for rectangular ones.

**Cause.** The magnitude and the angle are filtered separately, and neither is smooth near zero.
The fix of [erased phasors](resampling-erased-rectangular-phasors.md) extended that to rectangular streams. It also lost the rows of parts with different times,
and refused `rectangular()` of computed values.

**Fix.** Rectangular parts are resampled separately again. Only a row around which the stored phasor rotates too fast comes from the polar form.
If it also passes near zero there, or its parts have no common times, the row is omitted with the warning `rotating_phasor`.

**Tests.** `TestResamplingOfSlowPhasorsEqualsThatOfTheirParts`, `TestResamplingFollowsOrOmitsRotatingPhasors` and `TestResamplingFollowsAChangingFrequency`.

**Open.** Release 8e01133 filters both cases in the same way. Each has an expected failure.

- Polar streams: `TestResamplingKeepsAReversingPolarPhasor`. The same selection could apply to them, but would change the resampled magnitude and angle streams themselves. It was not tried.
- A rectangular phasor whose angle swings widely, with a rotation inside the passband, loses its harmonics: `TestResamplingKeepsAnAngleSwingWithAChangingMagnitude`.
  A comparison of the two forms' magnitudes corrects it only while the stored magnitude is steady. With half the threshold, it distorted a step of the reactive current.

Computing each quantity at the stored times and filtering the result would avoid both. It contradicts the documented order, in which quantities are computed last,
and needs a second path for streams without common times. It was not implemented.

**Further fixes.** An independent tester (a model) found three more cases.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Errors of 10% at `rate=1/10`, with a frequency that wanders by 0.015 Hz | The threshold between the two forms included the slow drift of the magnitude, which the filter keeps | It uses the range within one period | `TestResamplingKeepsAnAngleSwingWithADriftingMagnitude` |
| Interpolation between samples 10 s apart shortened a phasor by up to 75% | The window has too few steps for `isArc` | Two chords show a rotation. Steps above 120° are omitted with the warning. | `TestResamplingFollowsTheRotationOfSparseSamples` |
| A fast component of 40% raised the magnitude by 4%, unlike in 8e01133 | The weighted rotation counted loops that do not enclose zero | Far from zero, the unwrapped angle must also exceed the passband | `TestResamplingRemovesALargeComponentThatRotatesFast` |

**Still open.** Another independent tester (a model) measured up to 4.5% between samples 10 s apart with a wandering frequency.
A single chord looks like a jump of the angle, and a varying magnitude hides shallow ones. `TestResamplingFollowsAWanderingFrequencyOfSparseSamples` is an expected failure.
An attempt also took the polar form if a row's chord and an adjacent one turned as those of an arc do.
With 0.3% noise, that lowered the error from 2.3% to 0.4% for samples 4 s apart, and the rows with errors above 1% from 149 to 50 of 13,336 for samples 10 s apart. Their maximum was still 4.4%.
It was reverted, because it [distorted short faults](interpolation-takes-a-pulse-for-an-arc.md). The arcs of `TestResamplingDistinguishesAnArcOfSparseSamplesFromALine` are therefore expected failures.
Where the rotation stops or reverses, the three or four samples of a window can also be those of a straight path or of a step of the reactive current, for which the polar form would distort the real power.

**Later.** The remaining cases ended with the design of [resampling-at-stored-times.md](../../decisions/resampling-at-stored-times.md).
