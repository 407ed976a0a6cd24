# Resampling broke its stated bounds

**Found by** an independent tester (a model).

**Symptom.** One lost frame gave an overshoot of 31%. From 60 to 55 Hz there was no filter. At its own rate, a digital word with rounded times lost every third frame.
A fall from 4,800 to 50 Hz split one sag into five. The new tests also showed an overshoot of 9.5% from 60 to 30 Hz on complete data.

**Cause.** Each distance was judged alone, without the sample period. The gap detector adapted to a new rate only by doubling.

**Fix.** Each point waits for its neighbors, which give the period and apply the gap rule of stored streams. Lost frames get a band-limited estimate, clamped next to a step.
Linear interpolation was rejected: by calculation it leaves an error of 20% at the edge of the passband. A held sample with a rounded time belongs to its row.
The filter has a Kaiser window, because the Hamming window left 0.67% in the stopband at close rates, and its overshoot is limited to 8.9%.
Frequencies above the passband needed [another fix](lost-frame-leaks-stopband.md).

**Tests.** Those of `lost_frames_test.go`, and `TestGeneratedQuantitiesEqualTheReference`.

**Cost.** Resampling reads at least 20 s beyond each bound instead of 10 s, and holds 8 more samples of its slowest stream. Its speed was not measured.
