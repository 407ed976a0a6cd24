# Fleet queries within their limits were refused, or not divided

**Found by** an independent model tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `aggregate` with `rate` of 3,000 streams failed if one stopped | A join holds the rows of all others until the gap is certain | Over 64 resampled streams are read in slices of time, whose warnings are added up | `TestResampledAggregateOfManyStreamsIsSliced`, `TestQuantityRules/LargeAggregates` |
| `aggregate` of 2,049 to 4,096 rectangular phasors failed | The choice of a join counted results, and its limit inputs | Both count inputs | `TestQuantityRules/LargeAggregates` |
| One of 101 partitions had all rows | A scan was cut at equal times | It is cut at the quantiles of windows, which are divided again where they are uneven | `TestQuantityRules/UnevenScans` |
| Batches and exports failed if one key had over 100,000 streams | A selection was divided only by ranges | A span that is still too large is divided into pages of names | `TestSelectionAboveTheLimitIsVisitedInParts/OneRange` |
| `quality` did not list a stream at 50 Hz whose rate is 60 | Missing points counted only with a gap | They also count above 1% | `TestQualityListsAStreamBelowItsRate` |

**Cost.** The plan of a scan reads 8 windows of a sample of streams for each factor of 8 in the number of slices of a range, and more where the points are uneven.
A stream outside that sample whose points are at other times can still make a partition larger than its estimate.
