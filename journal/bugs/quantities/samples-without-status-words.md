# Statistics silently included samples whose status words were missing

**Found by** an independent model tester. During a backfill, `windows` had a minimum of 0 and `excursions` a false sag. Kept windows did the same after their words were deleted.

**Cause.** Only the last minute was checked for words that lag behind their samples.

**Fix.** For older times, a query compares the number of words with the number of samples, and has the warning `flagged_samples` if words are missing. Whether those would be flags cannot be known.
The Go methods without warnings log it. Comparing only the last times would miss the usual backfill, which fills a gap. Searching the status stream for gaps would read a leaf for each gap of years.

**Cost.** One more round trip, and the leaves at both ends of the interval. From 64 streams on it is two, and a device whose words fill the interval at its tag `rate` needs only the leaves of its status stream.
A status stream that is slower than its samples always has the warning. The time was not measured.

**What remains.** The counts precede the scan, so they miss samples that arrive during it. Words at times without a sample can offset missing ones.

**Test.** `TestChangesOfRetention/MissingWordsWarn`.
