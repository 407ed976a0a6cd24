# A long search blocked all listings

- **Found by:** an independent tester (a model).
- **Symptom:** four searches that repeated one word 450,000 times delayed queries by prefix for about a minute, after their client had left.
- **Cause:** each word was compared with each stream, in a loop that ignored its context and held a permit for lists.
  `contains` had the same cost, because it was converted to lower case for each stream.
- **Fix:** repeated words are dropped, and over 64 distinct ones are refused. A substring that cannot fit in a name is not converted.
  The loop yields, and ends with its context.
- **Tests:** `TestSearchHasFewDistinctWords`, `TestLongSubstringIsNotConvertedForEachStream`, `TestListingEndsWithItsContext`.
