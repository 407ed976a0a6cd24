# The repair of a status stream added filler to derived streams

**Found by** an independent model tester.

**Symptom.** After `verify --drop-damaged` had dropped a leaf of status words, a correct derived stream got the flagged filler of that interval. Its queries had no warning, unlike those of the input.

**Cause.** The repair is a deletion to the rules, and an old sample without a word counts as valid, as in a query. The [tag of the repair](leaf-repair-deletes-derived-points.md) covered only inputs, and stopped only deletions.

**Fix.** The command also tags the streams whose inputs have the damaged stream as their status stream. Before `rule_kept_before`, or the expiry of an input, a job adds no point that lacks its word. It still corrects the stored ones.

**Cost.** A job that would add points without words first reads the tags, the expiry and the deletions of its streams, as one with a deletion does. Samples within 5 s of the clock wait for their words, so they need none of that.
The repair looks up the status streams of all inputs of derived streams.

Its first version [stalled live jobs](late-samples-without-words-stall-a-lane.md).

**What remains.** It cannot find a status stream whose name is lost with its metadata list. The rules then have no status stream for that input, like every query.

**Test.** `TestRepairOfStatusWordsAddsNoFillerToADerivedStream`.
