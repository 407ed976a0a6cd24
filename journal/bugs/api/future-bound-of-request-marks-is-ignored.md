# A short request took effect twice after requests from a fast clock

**Found by** an independent tester (a model), on a cluster. A developer (a model) had predicted it only for requests of over 20 minutes.

**Symptom.** A range had stored 17 requests whose start times were 2 hours ahead. A later request, 4.5 s ahead, was repeated within a second, after a flush and a move. It replaced an acknowledged correction.

**Cause.** An owner replaced an inherited bound that was over an hour ahead by the time at which it inherited it. That is no bound for an evicted mark from a clock that is slightly ahead of the owner's.
Since [the record kept future marks](slow-owner-lowers-the-bound-of-request-marks.md), every flush evicted all other marks, and every move had that fault.

**Fix.** An owner uses the bound of the record, so no clock can cause a second effect.

**Tests.** `TestRepetitionTakesEffectAtMostOnceAfterRequestsFromAFastClock`, `TestLongRequestTakesEffectAtMostOnceAtAnOwnerWithASlowClock`.

**Cost, which stays open.** Until a future bound is reached, a repetition that the range has not stored fails with `may_be_stored`, now also if the range has not moved during that request.
`TestStartTimesFromAWrongClockFailOnlyTheirOwnRepetitions` is an expected failure. One bound cannot distinguish that repetition from one whose mark was evicted.
A record that also had an interval without evicted start times could, but that changes its format, and was not built.
