# Frames with repeated times, and samples that were days late, raised no alarm

**Found by** an independent model tester.

**Symptom.** After a backward step of a device's clock, an event raised no alarm until an operator preferred its run. The backlog of an outage of over 24 hours raised none at all.

**Cause.** Subscriptions and queries deliver only the preferred version. Revisions ignored everything before the last 24 hours.

**Fix.** The sample of a time is now the worst unflagged value of its versions, so the existing revisions find the changes, and withdraw them after a preference. Each version is evaluated with the channels and words of its own run.
The process lists the conflicts of its inputs, and revises those that have changed. A reported write is revised at any age, back to the start of the alarm's history, which keeps at least 128 changes.

| Rejected option | Reason |
| --- | --- |
| A separate alarm for each run | A receiver keeps one state, and the alarm's stream has one value for each time |
| The subscription reports losing writes | Each write of a redundant collector loses, and the session has no values to compare |
| Revise old deletions too | Freeing the space of a year would withdraw its alarms |

**Cost.** One listing for all inputs every 2 s, or with pauses of ten times its duration, up to a minute. It reads only summaries, and the leaves with conflicts of the last 24 hours. Each revision has one more request.
An import into the time since an alarm began now sends late changes. A placeholder that a device does not flag raises an alarm until the other run is preferred.
In one run of `BenchmarkRules/rate=30`, which has no conflicts, the process used 0.50 cores, and the delays were 92 ms at the median and 230 ms at most. The load of the nodes, and a fleet with long conflicts, are not measured.

**What remains.** Frames that repeat times of over 24 hours ago. Writes of such times during a downtime were [fixed later](old-backlog-during-a-downtime.md).

**Tests.** `TestOutputs/repeated`, which was an expected failure, `TestAlarmEvaluatesSamplesThatAreDaysLate`, `TestConflictIsEvaluatedAsItChangesAndOnceItHasSettled`, `TestPreferenceDecidesOnlyAgainstEarlierRuns`.
