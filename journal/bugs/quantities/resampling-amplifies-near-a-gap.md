# Resampling amplified a signal near a gap or an end

**Found by** an independent tester (a model).

**Symptom.** At `rate=1/10`, a rectangular phasor of 100 V that is 0.03 Hz off nominal read 75 to 144 V near a dropout of 0.3 s and a sag of 0.1 s.
A noisy step just before the end of a stream overshot by up to 19%.
The developer of the fix then measured 13% near such a sag without any dropout, with a frequency that wanders by 0.015 Hz.

| Cause | Fix | Test |
| --- | --- | --- |
| A truncated filter and its correction by the slope amplify oscillations. Noise widened the limit of the overshoot. | Its result stays within the range of its samples, which keeps a ramp exact. | `TestResamplingStaysWithinTheSamplesNearAnEnd` |
| The selection of a phasor's form assumed the passband of the whole filter, 0.33 of the rate. That of a truncated one ends at 0.03. | Above that, its rows use the polar form, or are omitted with `rotating_phasor`. | `TestResamplingKeepsARotatingPhasorNearAGap` |
| The depth of a sag, however short, raised the threshold between the magnitudes of the two forms. | A sag counts in proportion to its duration. | `TestResamplingKeepsAnAngleSwingNearAShortSag` |

A first version of the last fix also discounted the dip of the magnitude during a step of the reactive current, and so distorted the real power by 27% of the amplitude.
`TestResamplingKeepsAReactiveStepOfSeveralSamples` covers that.

**Result.** The first case reads 99.7 to 100.1 V, and the 13% became 1.8%.

**Cost.** More rows are omitted near a sag below half the magnitude: 270 of 360 remained instead of 352, in an hour with 6 such sags and 30 dropouts.
A query with computed arguments of `rectangular()` fails at a slower rotation near a gap or an end. There, a tone also loses any peak that lies between its samples.
