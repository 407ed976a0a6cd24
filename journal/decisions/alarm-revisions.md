# An alarm revises its past instead of waiting for it

## Problem

An alarm moved only forward, so every sample that it saw out of order was lost to it. With 80 devices under kills and pauses, the script of an independent model tester
missed 50, 51 and 145 of 2,780 events on an expression, a derived stream and a derived stream of a derived stream. Three things reorder samples:

| Source | Can the process know that a sample is missing? |
| --- | --- |
| A query sees points that the subscription has yet to report | Yes |
| A derived stream gets its live points before its backlog | Yes, but two attempts to track that left gaps |
| A collector sends its backlog after its live frames | No |

## Options

| Option | Result |
| --- | --- |
| Wait at each gap | Rejected without building it. Most gaps are never filled, and a backlog can take hours, so any timeout both delays and misses alarms. |
| Pass a time only once the subscription has reported it for every stream | Rejected without building it. A phasor that is stored in two forms has inputs that stop for good. |
| Track the pending intervals of derived streams | The former design. A withheld interval was not pending, and the oldest interval could starve. |
| Compute derived inputs inside the alarm | Chosen. It removes that tracking, and an alarm no longer waits for a write. Each alarm repeats the computation. |
| Evaluate a late interval again, and send the differences | Chosen. |

## Design

Live jobs still move forward, from memory. One that needs a query starts at the last sample, up to 15 s earlier than its change. Streams that are each in time order then need no correction.

Any other change starts a *revision*. It reads from early enough to know the length of a violation, and continues until its state equals the former one.
Only then does it replace that part of the alarm's saved history, so the history always alternates, and one revision can be repeated or abandoned.
A revision that reaches the last sample suspends the live jobs of its alarm for one short query. The subscription has a saved cursor, so that a restart misses no late write.

The alarm's stream could have been the history. But it lags behind its queue, and can be refused, deleted or expired.

A receiver of 0.5.0 drops repeated IDs and keeps the last state. Withdrawals therefore have their own key, which it ignores, and a restatement with a new ID corrects its state.

A limit of 24 hours first kept an import of history from paging anyone. It also lost the alarms of a long backlog, and [now applies](../bugs/rules/repeated-times-and-old-samples.md) only to deletions and to reads without a reported write.

## Measurements

The same script and seed missed 0 of 2,770 events of each kind, and found no false one. `TestAlarmsEqualTheModelOfTheStoredPoints` passed with 2,000 seeds, of which it keeps 60.

A second script wrote a tenth of the seconds of each of 120 streams up to 15 s late, and killed nodes and the rules. All 857 changes of its model arrived, 252 late ones were sent, and 87 were withdrawn. The alarms' streams equalled the model.

`BenchmarkRules/rate=30` ran three times with each design, alternately, on 3 cores of a busy shared host. The worst delay was higher in each pair, for a cause that was not found.

| Design | Cores | Median delay, ms | Worst delay, ms |
| --- | --- | --- | --- |
| Forward only | 0.46, 0.44, 0.45 | 109, 91, 90 | 251, 203, 305 |
| With revisions | 0.46, 0.44, 0.48 | 92, 161, 94 | 494, 279, 667 |

The load of the revisions after a long downtime or a large backlog of a whole fleet is not measured.
