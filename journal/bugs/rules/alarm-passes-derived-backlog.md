# An alarm on a derived stream missed the events of a downtime

**Found by** an independent model tester.

**Symptom.** After a stop of 150 s, 33 to 68 of 100 alarms were never raised, although the derived streams got the event.

**Cause.** A derived stream gets its newest interval first, and an alarm moves only forward.

**Fix.** An alarm passes no pending interval of a derived stream that it depends on, and queries what was written out of order, because its subscription can lag. The backlog begins with its last 15 s and 10 minutes, so that the computation of a long history blocks no alarm.

The first attempt raised 98 of 100. Reading showed two more gaps, which were closed together: a status word let the alarm query beyond the end of the derived stream before its backlog was known, and a live write could overtake one of the backlog that was recorded first.

**Cost.** An alarm waits while its derived input cannot be computed. It runs a query for each job while that has a backlog.

That fix was incomplete, and has been [replaced](alarms-miss-reordered-samples.md).

**Test.** `TestOutputs/downtime`.
