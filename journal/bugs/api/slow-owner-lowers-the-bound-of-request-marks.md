# An owner with a slow clock let a repeated request take effect twice

**Found by** a developer (a model), who documented it as a limit. Another reproduced it with a test.

**Symptom.** A range passed through an owner whose clock was over an hour slow. Once that clock was right, or the range had moved on, a repetition of a stored HTTP request was applied again.

**Cause.** The owner attributed the inherited start times to a fast clock. It deleted those marks and lowered the bound of the evicted ones, also in the range's record.

**Fix.** It keeps both. A lookup still replaced a bound that was over an hour ahead, which [was unsafe too](future-bound-of-request-marks-is-ignored.md).

**Tests.** `TestRepetitionTakesEffectAtMostOnceAfterAnOwnerWithASlowClock`. A client's slow clock never caused a second effect: `TestRepetitionFromAClientWithASlowClockTakesEffectAtMostOnce`.

**Cost.** After a node with a fast clock has accepted requests, their marks stay in the record until that time. Until then, a request that is repeated after a flush and a move of such a range fails with `may_be_stored`.
