# Alarms missed events under faults, and all events of a backlog

**Found by** independent model testers.

**Symptom.** Under kills and pauses, 2% of the events raised no alarm, and 5% on a chain of derived streams. Samples that arrived after later ones never did.
After a restart, filler whose status word had been corrected first could change an alarm.

**Cause.** An alarm ignored everything before its last sample. Queries that were ahead of the subscription, the backlog of derived streams and that of collectors each moved it past samples that it had not seen. It kept the flags only in memory.

**Fix.** [Revisions](../../decisions/alarm-revisions.md). The flags are saved, and a corrected one counts after 30 to 60 s instead of never.

**Cost.** A webhook can receive late, withdrawn and restated changes. Late writes, and those that a subscription repeats, cause queries. The state has up to 4,096 further records for each alarm.

**What remains.** An alarm uses the preferred run, so it does not see frames that repeat stored times until an operator prefers them.

**Test.** `TestAlarmsEqualTheModelOfTheStoredPoints` and its neighbors, `TestOutputs/late` and `TestOutputs/restarted`. The last two were expected failures.
