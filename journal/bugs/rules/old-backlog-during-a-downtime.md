# An old backlog raised no alarm if it arrived around a downtime of the rules

**Found by** reading the code (known issue W32).

**Symptom.** Samples of over 24 hours ago raised no alarm if they arrived while the rules were stopped for over 10 minutes, or in the minute before that.

**Cause.** Such a start discarded the whole checkpoint, with its pending intervals, because the catch-up from its cursor would delay the live samples. The rescan that replaced it covers 24 hours.

**Fix.** The pending intervals stay. A second subscription catches up from the old cursor in the background, marks the written times that precede the rescan, and ends at the start of the live one.
Until then, checkpoints have its cursor and the old time, so a restart continues it without a new field.

**Cost.** The nodes send the writes of the downtime once more, plus up to half of its duration. A restart or a new plan during the catch-up repeats the rescan.

**What remains.** Frames that repeat times of over 24 hours ago. No subscription delivers them, so only a listing of conflicts finds them, and the process stores none of the conflicts that it has evaluated.
A listing of the whole history would therefore revise every conflict since the alarm began after each start and each new plan. That was not built.

**Tests.** `TestOldBacklogRaisesAnAlarmAfterADowntime`, which was the expected failure, and `TestCatchUpAfterADowntimeEndsWithTheOldBacklogPending`.
