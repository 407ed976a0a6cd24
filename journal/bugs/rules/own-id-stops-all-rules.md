# One stream with its own ID stopped all rules

**Found by** an independent model tester.

**Symptom.** With `alarm_stream = "alarms/{stream}"`, one selected stream `NAME@UUID` made every plan fail with a cycle. No new device got an alarm, and the next start exited.

**Cause.** A name that ends in `@UUID` is the stream with that ID, so the output was the input. Any cycle failed the whole plan. An expression such as `"pu/{stream}"` silently read the selected stream for the same reason.

**Fix.** At the end of a longer name, the suffix becomes `_UUID`, as in the channel names of a collector. Dropping it would give `NAME` and `NAME@UUID` one result.
A cycle omits its instances of `for_each`, and fails the plan only if it has none.

**Tests.** `TestNameThatEndsInAStreamWithItsOwnIDIsAnotherStream` and `TestCycleOmitsOnlyItsInstancesOfForEach`.
