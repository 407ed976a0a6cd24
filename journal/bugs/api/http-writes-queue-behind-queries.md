# HTTP writes queued behind long queries

- **Found by:** a design review (a model), and shown on real processes by an independent tester (a model).
- **Symptom:** beside 16 query clients on two busy processors, a write of 400 KiB took 3 to 5 s instead of 0.02 s.
- **Cause:** a body above 128 KiB was parsed in the admission classes of queries, so it waited behind every query worker at each yield.
- **Fix:** the classes `Parse` and `BulkParse`. There are two, so that a short write does not wait behind long ones either.
- **Test:** `TestParsingDoesNotQueueBehindQueriesOrLongerWrites`.
- **Cost:** while both are busy, large writes get twice the time of long queries.
