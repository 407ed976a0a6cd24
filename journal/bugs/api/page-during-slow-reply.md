# The page showed wrong answers while it waited

**Found by** an independent tester (a model).

**Symptom.** With two replicas down, the page said "No points in this interval" or "Select a stream" for 60 s, and Copy link gave the previous view. The late reply of Next event replaced a view that had been chosen meanwhile.

**Cause.** Both messages changed only at the end of a load. A search for a view did not check that it was still the latest choice.

**Fix.** The messages are derived from the state at each rendering, and "No points" needs a trace of the present view for each stream. The wait is visible after 0.5 s. Each choice of a view supersedes the pending searches.

**Test.** `TestPageDuringASlowReply`.
