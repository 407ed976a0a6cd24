# A status stream that only a tag named expired with its samples

**Found by** an independent model tester. With `status_stream=dist/pmu0/quality`, the default windows of 12 of 12 streams included flagged filler after the expiry.

**Cause.** The owner of a stream recognized status words only by its name and `kind`. The tag is on other streams, which any node can own.

**Fix.** Each pass of the retention, and each preview, asks all owners for the unusual names that tags select. Those streams keep their words as long as the statistics.
Adding `kind=status` to such a stream was rejected, because that changes a user's tags, and could replace one.

**Cost.** With a rule that keeps statistics, each node calls all others once in a pass, and each call filters the names and tags of its ranges. While a range is unavailable, no node summarizes points.

That includes a range whose names are damaged (known issue S83), which `TestKnownIssueDamagedNamesStopTheStatisticsOfAllRanges` shows. Summarizing the streams whose extremes are no integers was considered and rejected:
a status stream can have such values, which count as flags. So nothing but the damaged tags says which words are needed, and a delay is better than their deletion.

**Test.** `TestChangesOfRetention/TaggedStatusStreamKeepsWords`.
