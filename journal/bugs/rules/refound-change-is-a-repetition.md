# A change that was withdrawn and found again looked like a repetition

**Found by** an independent model tester.

**Symptom.** After the deletion of a sag and its undo, a receiver that ignores known IDs showed `cleared` for 8 of 8 raised alarms.

**Cause.** The ID had only the stream, the time and the state. The restatement after the withdrawal had a new ID, so the receiver applied that, and ignored the second raise.

**Fix.** A change at or before the time of a withdrawn one has the number of the alarm's withdrawals in its ID, and the history saves it. That includes a live job, which finds a deleted last sample again.
Other IDs stay the same, so two processes with one rule file still agree on them. A request no longer omits a withdrawal that a later change reverts.

**Cost.** Two numbers in the state of an alarm.

**Tests.** `TestChangeThatIsFoundAgainHasAnotherID`. `TestAlarmsEqualTheModelOfTheStoredPoints` now checks the IDs too, and failed with that.
