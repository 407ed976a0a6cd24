# The metric of takeovers could miss the first one of a cluster

**Found by** CI: `TestMetricsFollowFaultsAndCoverTheAlertRules` timed out once. It was a regression of `ce01cdc2`, and never released.

**Cause.** That commit counted the ranges of each owner only at a change of a journal's record. A transfer rewrites the record of the former owner, and the first assignment has none.
If a coordinator then received the first seal and its plan in one state, the sealed node seemed to have had no ranges.

**Fix.** The counts follow every state.

**Test.** `TestTakeoverIsMeasuredAfterAnAssignmentThatChangedNoJournal` has those three states. It uses a function that the fix introduced, so it was not run against the former code.
