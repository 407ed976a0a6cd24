# The only node of a journal group was never late

**Found by** an independent tester (a model).

**Symptom.** Ranges moved to a node that had lost the config store and was alone in its group. It was not sealed until its next flush, up to 5 minutes
later, and the status counted no range as unavailable.

**Cause.** The tolerance of every path came from the median of the node's own group, which was its own lag. The path through other nodes had the same defect.

**Fix.** Those two paths do not depend on the group, so their medians are those of the whole cluster. The status counts a range as unavailable if its owner
cannot reach the config store and has not seen the transfer. It costs nothing.

**Tests.** `TestOnlyNodeOfAGroupIsComparedWithOtherGroupsOnTheSharedPaths`, `TestRangeOfWhichItsOwnerCannotLearnIsUnavailable`.
