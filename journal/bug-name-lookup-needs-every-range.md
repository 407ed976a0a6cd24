# One unavailable range stopped analyses of other streams

**Found by** an independent tester (a model), in the unreleased fix of [names](bug-stream-names.md).

**Symptom.** While any range was unavailable, an analysis of a stream without a status stream waited for 60 s and failed. So did a request for an unknown name.

**Cause.** A stream with an ID of its own can be in any range, and no index maps names to such IDs.

**Fix.** Where nothing suggests such a status stream, its search uses the ranges that answer within 5 s, and the warning `status_unknown` reports the rest.
It still needs every range for a stream with an ID of its own or the tag `status_stream`, and with `exclude_status`.
Omitting the search was rejected, because it would miss such a status stream without any fault, and silently.

**Tests.** `TestAnalysisWithoutAStatusStreamNeedsNoOtherRange`, `TestSearchForAnExpectedStatusStreamNeedsEveryRange`.

**Cost.** Such an analysis takes 5 s longer in an outage. If a device has an ID of its own only for its status stream, and that stream's node is silent for 5 s, the flagged samples stay, with the warning.

**Still open.** A request for an unknown name waits. The same timeout would answer that an existing stream is empty or missing. An index would need a second
write, in the range of the name, for each such stream, and clients of earlier releases do not send it. `TestUnknownNameNeedsNoOtherRange` is an expected failure.
