# After a downtime, lost points withdrew true alarms

**Found by** reading the code.

**Symptom.** A repair gave up the flushed points of a range while the rules were stopped. Their rescan then withdrew an alarm if that range had the status stream, or if the remaining points began within the violation of a rule with `for`.
Without any loss, a backlog that preceded the first stored sample of a device raised no alarm after such a restart.

**Cause.** `limitHistories` started the history at the first point of each input. It omitted the status streams and the delay, and it moved that start even if no change was at stake.

**Fix.** It reads the status streams too. The history now starts after the last change that can depend on a time before a first point, and stays as it is without one.

**Cost.** After a downtime of over 10 minutes, the changes of a rule with `for` in the first seconds of a stream are final.

**What remains.** If older points are written after the loss, as by an import, the lost period looks like a deletion, and the alarm follows the stored samples.

**Tests.** `TestLossOfFlushedPointsDuringADowntimeWithdrawsNoChange` and `TestBacklogBeforeTheFirstSampleRaisesAnAlarmAfterADowntime`.
