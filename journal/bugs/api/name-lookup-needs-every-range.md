# One unavailable range stopped analyses of other streams

**Found by** an independent tester (a model), in the unreleased fix of [names](stream-names.md).

**Symptom.** While any range was unavailable, an analysis of a stream without a status stream waited for 60 s and failed. So did a request for an unknown name.

**Cause.** A stream with an ID of its own can be in any range, and no index maps names to such IDs.

**Attempt.** The search for a status stream used only the ranges that answered within 5 s, with a warning. It was undone: if a device's status stream alone has an ID of its own,
its flagged samples stayed, and showed as a sag. The same timeout would answer that an existing stream is empty or missing. An index would need a second
write, in the range of the name, for each such stream, and clients of earlier releases do not send it.

**Still open.** Both wait. `id` and `exclude_status=none` avoid that.

**Tests.** `TestAnalysisWithoutAStatusStreamNeedsNoOtherRange` and `TestUnknownNameNeedsNoOtherRange`, both expected failures.
