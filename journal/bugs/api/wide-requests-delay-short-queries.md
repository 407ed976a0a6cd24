# Wide requests delay short queries (open)

- **Found by:** a load of seven kinds of large request at once, with six clients each, on a cluster that shared three busy processors (a model).
- **Symptom:** a deletion of one stream, which first reads its name, took over 30 s. Each kind alone delayed it by at most 2.4 s.
  Memory stayed bounded, with a peak of 1.7 GiB.
- **Cause:** a request for up to 900,000 names is many concurrent calls, and each starts eight workers in the class `Query`.
  That queue is first come, first served. It had 600 to 1,700 workers, and one slot under congestion.
- **Attempt:** removing [the convoy of readers](../cluster/readers-apply-writes-in-turn.md) moved the wait into this queue.
  Starting wide calls in the class `Bulk` was rejected without being built: a write of line protocol reads the tags of its streams, and would wait behind scans again.
  A fix needs a fair queue for each request, whose identity the calls between nodes do not carry.
- **Test:** `TestShortQueryOvertakesTheCallsOfAWideRequest`, an expected failure.
