# One damaged leaf stopped all derived streams after a reload

**Found by** an independent model tester.

**Cause.** The start read the first point of each input, although it needs only the time.

**Fix.** It reads the times from the summaries.

**Test.** `TestDamagedLeafOfOneInputStopsNoOtherDerivedStream`.
