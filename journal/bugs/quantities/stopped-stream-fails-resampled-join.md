# One stopped stream failed a resampled export

**Found by** an independent model tester.

**Symptom.** An export of 3,000 streams at 120 Hz with `--rate 60` failed with `too_large` if one of them stopped.

**Cause.** A row needs the next sample of each stream, or the knowledge that none follows within 10 s. All other streams held their samples meanwhile.

**Fix.** At that limit, a second scan reads ahead in only the streams that lag, until their rows are determined. The first scan skips what it has supplied. That also covers a stream that returns within 10 s, and a slow one.
Slices of time, as `aggregate` uses them, were rejected, because each would read 20 s of margins of all streams.

**Cost.** None below the limit. **What remains:** a quantity with `unwrap` counts turns, so it cannot be scanned twice, and its gap still fails such a join. So does a gap in a join with a `tolerance` that is long enough to hold 2 million samples.

**Test.** `TestGapsOfSomeStreamsDoNotLimitAResampledJoin`. Its first form had 3,000 streams and failed without the fix, but took 98 s with the race detector, so it now lowers the limit.
