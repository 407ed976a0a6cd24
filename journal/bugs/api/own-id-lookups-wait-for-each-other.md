# A takeover of many streams with IDs of their own stalled their writes for seconds

**Found by** an independent model tester.

**Symptom.** One `Writer` had 24,000 streams with IDs of their own, in sets of 10. The kill of one of three nodes stalled it for 7.4 s, against 0.3 s with derived IDs.

**Cause.** The new owner read the names for one portion of a request at a time. Each portion waited for the commit of the previous one, and then read the identities
of the same pending slices again. Each stream of such a read also copied the identities of all others of its range.

**Fix.** The first wait starts the lookups for all pending mutations of the session. A stream takes only its own identity from their shared result.

**Test.** `TestPortionsOfARequestShareTheirLookups`.

**Result.** The 7.4 s did not recur. A `phasorbench` workload with `sequential_ids` and `streams_per_call: 10` stalled for 2.0 s before, and for 0.9 s after.
Those are single runs on five cores that other clusters used too. With one set of all 24,000 streams, and only the second change, it was 0.16 s.

**Cost.** A session can read names for mutations that it then refuses. Requests that arrive one after another still need a lookup each.
