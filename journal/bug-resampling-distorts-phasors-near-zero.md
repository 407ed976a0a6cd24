# Resampling distorts a phasor that passes near zero

**Open. Found by** an independent tester (a model).

**Symptom.** With `rate=1`, the real power of a current that reverses at 0.25 Hz is wrong by 33% of its amplitude. When a purely reactive current drops to 0,
the real power reaches 36% of the apparent power. Release 8e01133 has the first error for polar streams, but is right for rectangular ones.

**Cause.** The magnitude and the angle are filtered separately, and neither is smooth near zero.
The fix of [erased phasors](bug-resampling-erased-rectangular-phasors.md) extended that to rectangular streams.

**Remedies considered.** Filtering the parts erases a rotating phasor. Computing a quantity before the filter would be right in both cases,
but needs common times, and does not help a read of one part. Neither was implemented. `interpolation=previous` and `windows` without `rate` have no filter.

**Test.** `TestResamplingKeepsThePowerOfAReversingCurrent`, an expected failure.
