# A deletion that could not be checked stopped its producer

**Found by** the simulation, with objects whose reads fail at once, as with status 403.

**Cause.** A [check](deletion-within-a-rollup.md) that timed out failed only its deletion. One that failed at once ended the session, so the producer resent the deletion for ever, and its later writes waited.

**Fix.** The owner repeats a failing check until the same timeout of 5 s, and then fails only the deletion, as `unavailable`. For the next 30 s, the checks of that session get 100 ms, so a series of deletions delays the writes once.

**Tests.** `TestScenarioWritesContinueBehindDeletionsOfUnreadablePoints`, which was an expected failure, and `TestDeletionsThatCannotBeCheckedFailAndDelayTheirProducerOnce`.

**Cost.** A deletion now fails if such reads fail for 5 s. Before, it succeeded if they recovered within the producer's timeout.
