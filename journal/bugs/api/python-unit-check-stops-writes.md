# The check of units stopped Python's writes in an outage of the object store

**Found by** an independent tester (a model), in the unreleased [check of units](python-units-and-decimals.md).

**Symptom.** After a takeover during an outage of the object store, a producer that states its units waited for 120 s and failed, while other writes succeeded.

**Cause.** Every write repeated the two queries of the check, and the new owner had no cached objects.

**Fix.** A `Client` checks a stream only until it has written it with that unit. Omitting the check after a failed query was rejected, because kV could then enter a stream of V.

**Test.** `test_unit_that_was_written_needs_no_further_query`.

**Cost.** A `Client` does not notice a later change of the stream's unit. Its first write of a stream with a unit still needs the queries.
