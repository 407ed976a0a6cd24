# A large key without status streams was listed twice for each call

**Found by** an independent model tester.

**Symptom.** `latest` of 100,000 streams of one placement key took 15 to 19 s on four shared cores, and about 1 s with `exclude_status=none`.

**Cause.** Each call of 2,048 streams searched the whole range for names with `stat`, so the cost was quadratic.

**Fix.** A call with 1,024 streams of one key looks up their possible names instead. The query then took 5.1 to 6.8 s.

**Cost.** About six lookups for each stream, also if the key has no further streams.

**Test.** `TestStatusLookupOfALargeKeyListsNoRange`.
