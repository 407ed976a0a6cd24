# Interpolation took a reactive pulse for an arc

- **Found by** an independent tester (a model), on real processes, who also fixed it. No release had this bug.
- **Symptom.** A rectangular phasor had a real part of 100, noise of 0.1, and imaginary pulses of 200 in one sample. At twice its rate, the real part read up to 138 beside 20 of 100 pulses, without a warning.
- **Cause.** A [rule for sparse samples](resampling-distorts-phasors-near-zero.md) selected the polar form if two chords turned by their mean change of the angle. The chords of a pulse cancel, so it compared noise with noise.
- **Fix.** The rule was removed. Requiring one direction would exclude pulses, but a reactive step and a following real one can still have the three samples of an arc.
- **Cost.** The errors that the rule had reduced, which are below 4.5%, return.
- **Test.** `TestInterpolationKeepsTheRealPartOfAReactivePulse`.
