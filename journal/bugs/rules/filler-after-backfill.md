# A derived stream kept flagged filler after a backfill

**Found by** an independent model tester.

**Symptom.** 60 flagged zeros stayed in it, if their status words arrived while its write was in transit.

**Cause.** The end of a live job removed its interval from the deferred ones, including what a job of the backlog had deferred since its read.

**Fix.** It removes that interval at its start.

**Test.** `TestLiveJobCoversOnlyWhatWasDeferredBeforeItsStart`.
