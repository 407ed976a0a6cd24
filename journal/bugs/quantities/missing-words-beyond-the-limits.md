# The search for missing status words ended silently at its limits

**Found by** independent model testers, as what remained of [two](missing-words-among-others.md) [earlier fixes](stale-rate-hides-missing-words.md). The last row was found by reading the code.

**Symptom.** A statistic included samples without status words, and had no warning.

| Cause | Fix |
| --- | --- |
| A stream with fewer samples than words was compared only up to 65,536 words, and only 64 such streams | The interval is divided by digests until the parts that differ can be read. Channels with equal times share a search |
| Such a stream was not compared if it had expired points | The division follows the kept windows, and compares each with the words from its first time to its last |
| From 64 streams on, words that filled the interval at the tag `rate` ended the check | The tag is not used. Equal digests of the enclosing whole hours end it, and those need no leaves |
| Unflushed chunks had no digest, so equal counts passed | The owner computes it for the query, with the cache that flushes use |

A search can read 8 million points, and a division counts as 65,536. A stream that differs from its words everywhere, such as one of a quarter of their rate, would otherwise read years of words in each query.
A search that would exceed the budget stops at once, and the result has the warning. So does a kept window that lacks samples while its words have a gap, because its times are gone.

**Cost.** Such a stream now has the warning in queries of about a day or more, although its words may be complete. One lost sample costs up to four further round trips in a query of a year.
Fleet queries became cheaper. These are three cold rounds of `phasorbench` with 8,000 streams that have the tag `rate`, over 8 of 10 minutes, on four shared cores. The two versions ran one after the other.

| Query | Before: ms; GETs | After: ms; GETs |
| --- | --- | --- |
| Sags of 1,600 voltages | 1,005 to 1,077; 1,023 to 1,154 | 651 to 661; 275 to 332 |
| Completeness | 1,031 to 1,534; 1,251 to 1,285 | 1,220 to 1,629; 1,204 to 1,216 |
| One window | 1,876 to 2,010; 3,015 to 3,171 | 1,068 to 2,055; 1,209 to 1,309 |

**What remains.** Kept statistics, and leaves from before format version 5, have no digest. Equal counts are [compared only in part](equal-counts-without-digests.md) there. A digest would add 8 bytes to the 13 of a kept window, and reading all old leaves would make each of their queries a scan.

**Tests.** `TestChangesOfRetention/MissingWordsOfASparserStream` and `/ShiftedWordsInTheBuffer`, `TestMissingWordAmongManyOthersHasAWarning`, `TestMissingWordOfTheLastOfManySparseStreamsHasAWarning`,
`TestTooLowTagRateHidesNoMissingWordOfALargeSelection`, `TestSearchBeyondItsBudgetEndsWithAWarning`.
