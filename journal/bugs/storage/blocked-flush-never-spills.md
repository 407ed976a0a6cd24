# A node refused writes with an almost empty journal, because nothing spilled

**Found by** an independent model tester.

**Symptom.** Three cases ended in `overloaded` for as long as they lasted.

1. The config store lost its quorum after a flush had frozen full buffers.
2. Older objects were unreadable, while uploads worked.
3. A range replayed its inherited slices for longer than its new writes took to fill the buffers.

**Cause.** A spill could not free what a running flush had frozen, and a commit waits without a timeout. In the other two cases, the node's flushes succeeded or advanced,
so it did not count as blocked, although that range could not flush.

**Fix.** A flush drops its references to the mutations of a range once it has built its trees, and a spill then frees them. A further attempt leaves such a range to the replay,
and never commits its position. A range with inherited slices, or one that the last flush or replay could not read, counts as blocked by itself. Such ranges spill
if they hold a fifth of the buffers. That threshold keeps a small replaying range in memory while the others flush.

**Tests.** `TestFlushThatWaitsForTheConfigStoreLetsItsBuffersSpill`, `TestRangeSpillsDuringItsReplay`, `TestSpillFreesWhatAFlushHasRead`,
`TestUnreadableRangeSpillsUntilItAdvances` and `TestScenarioUnreadableRangesSpill`.

**Cost.** A range that spills during its replay must then replay those writes too, and its queries read them from the replicas meanwhile.
A backfill into a replaying range can now fill the journal instead of the buffers, until twice the duration of that replay has passed.
