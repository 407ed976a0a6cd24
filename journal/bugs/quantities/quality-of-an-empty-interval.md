# `quality` checked an empty interval

**Found by** an independent model tester.

**Symptom.** With a `start` in the last 5 s and no `end`, a stream of only NaN had no problem. With one in the future, healthy streams had stopped.

**Cause.** The default end was raised to the start.

**Fix.** Such a query is refused.

**Test.** `TestFleetQueries`.
