# One client's future start times made other clients' repetitions fail

**Found by** an independent tester (a model), on a cluster.

**Symptom.** A client sent 17 requests with `retry=1` and a `start_time` a year ahead. After a restart of the nodes, a correct client's repetition failed with `may_be_stored`.

**Cause.** A gateway checks only the start time of a first attempt. An owner refused a repetition that was over 30 minutes ahead only if its range had already evicted a mark.
Any other range stored it, and its eviction raised the [bound](future-bound-of-request-marks-is-ignored.md) by a year.

**Fix.** Every range refuses such a repetition, unless it has its mark. An owner whose clock is over 30 minutes slow therefore refuses them in all of its ranges.
A smaller lead, or a first attempt through a node with a fast clock, still raises the bound.

**Test.** `TestRepetitionsWithFutureStartTimesFailNoOtherRequest`.
