# A preference changed one stream after another

**Found by** an independent model tester, from the manual.

**Symptom.** A snapshot during `prefer`, or any query after a failed one, had different runs in the channels of one frame.

**Cause.** Each step continued with one stream until that was complete.

**Fix.** A step copies the same times of all selected streams of its range. Each stream is read up to its share of the step, and all are cut at the earliest end.

**Cost.** A stream that is sparser than the others is read ahead in vain.

**What remains.** Ranges commit separately, and a query reads in pages, so streams without a shared placement key and queries that overlap a step can still mix runs, like any concurrent write. Every client warns of the conflict.
An atomic preference would need a transaction across ranges and one snapshot for a whole query, and the store has neither. `TestKnownIssuePreferencesOfTwoRangesMixRuns` shows it.

**Test.** `TestEachStepOfAPreferenceKeepsFramesWhole`.

**A second look** built nothing. Repeating a query that has overlapped a step would not help: ranges stay at different steps between their commits, and after a failed preference until it is repeated.
