# `unwrap` with `rate` lost turns

**Found by** an independent tester (a model).

**Symptom.** A gapless angle at +0.03 Hz, read with `rate=1/60`, was -2,160° instead of +19,440° after 30 minutes.

**Cause.** `unwrap` saw only the resampled rows, which were wrapped and 1.8 turns apart.

**Fix.** Its argument is also computed and unwrapped at the stored times, and that reference is resampled. It gives each row its whole turns.
`unwrap` within `unwrap` is refused with `rate`.

**Cost.** Each call takes one more filter, and one evaluation of its argument for each stored sample.

**Test.** `TestQuantities/ResampledUnwrap`.
