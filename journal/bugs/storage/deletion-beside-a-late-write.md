# A deletion removed a concurrent late write outside its interval

**Found by** reading the code. The simulation then showed it in 16 of 20 seeds.

**Symptom.** One producer deletes a nanosecond of an empty window that is due, while another writes that window. Both are acknowledged, and the statistics then lack all points of the window.

**Cause.** The check of the deletion saw no points, because the write had not committed. The write still preceded the deletion in the journal, and a flush took only the write.
The retention summarized it, and the next flush removed the whole rollup that the deletion overlapped.

**Fix.** Before its snapshot, the check registers each bound that is within a due window. The retention stops before that window until it has flushed, at least 15 s after the check.
So either the check sees the write, or the retention sees the bound.

**Rejected.** Journaling the earlier writes of the batch before the check covers only one producer. With small writes, that case did not even fail, because a write and its deletion commit together.

**Test.** `TestScenarioDeletionBehindAnUncommittedWriteKeepsItsWindow`.

**Cost.** Such a deletion delays the expiry of its stream by 15 s and up to one pass, and causes a flush. A series of them delays it until the series ends. Deletions with aligned bounds, or of younger points, cost nothing.

**Limit.** As before, a deletion must commit within 15 s of its check.
