# An expiry ignored buffered corrections

**Symptom.** A user corrects ten points and deletes a spike, and then sets a rule with `--statistics 1h:10y --yes`. The statistics had the old values, and the hour of the spike had none, without a warning.

**Cause.** The expiry read only the trees. The acknowledged mutations were still in the write buffer, so the next flush applied them as changes of an expired period:
a point within a rollup is discarded, and a deletion removes each rollup that it overlaps. The tests flushed every 150 ms, and a command without `--yes` flushes for its preview.

**Fix.** A node flushes before it summarizes, if a rule, a cutoff or its set of ranges has changed. That is once an hour for a raw age above 64 hours. If the flush fails, it summarizes nothing.
A check of the buffer at the commit would need no flush, but would miss tags, and would repeat the plan until the next periodic flush.

**Test.** `TestRuleAfterCorrections`, with the default flush interval.
