# Rules evaluate live data from memory, and query everything else

## Problem

A derived stream must equal a fresh query after late data, deletions and restarts. An alarm must arrive within 1 s, and never fire on filler whose status word comes later.

## Design

A subscription marks the intervals that each instance of a rule must evaluate. A derived stream then writes only what differs from its stored points, so every job can be repeated,
and the state is only a cursor and the pending intervals. An alarm counts a sample only with an unflagged word at its time, including the words of the inputs of a derived stream.

A cursor was chosen over snapshots and `changes`: it covers the same mutations, holds no data in the cluster, and needs no token that can delete snapshots.
Tags cause no event, so the rules are planned again each minute, and a hash of the relevant tags decides what to compute again.

## Where the points come from

The figures are from one or two runs of `BenchmarkRules` at 30 Hz, on the machine described below, whose load varied.

| Version | Result |
| --- | --- |
| Query every marked interval, in one query for each node and 100 ms (commit f0e1485f) | Simple, and right by construction. But a quarter of the alarms were over 5 s late, and each node used 0.54 cores, against 0.23 with an output instead. |
| Keep the newest points of each stream from the subscription, and query only after another kind of change | Median 1.1 s. The history of 2,000 streams, read one at a time, still saturated the nodes. |
| Also share the queries of short intervals of the backlog | Medians of 0.33 s and 4.0 s. A batch of 2,000 alarms took up to 2.4 s. |
| Also evaluate without the admission controller | Median 0.16 s, worst 0.73 s. A batch usually takes 40 ms. |

The wrong guess was that a query costs what it returns. A node applies a range's queued writes before it answers, and that took half of its time: frequent small queries undo the batching of all
streams of the range. More workers for the backlog (16 instead of 4) therefore made it worse.

`quantity.Reader` waits for admission at each evaluation, also in a client. `Quantity.EvaluatePoints` uses the same kernels and pairing without that.

## Alarms

A change and the alarm's state are one bbolt transaction, and each rule has a queue for its stream and one for its webhook. The alarm's stream cannot be the queue, because it lacks the value,
and the webhook would wait for its node. At first an alarm moved only forward. [Revisions](alarm-revisions.md) have replaced that.
A sample in the future would make it ignore all correct ones until then. Ignoring samples over 10 s ahead left both failures: one sample 9 s ahead hid 9 s of correct ones,
and a device on TAI, which is 37 s ahead, never raised an alarm. A sample now waits until it is at most 1 s ahead. The cost is a late alarm if the machine's clock is slow.

## Expired inputs

Derived points whose inputs have expired are the only record. The first design started each recomputation at the earliest input point. That deleted them if only one of two inputs had expired,
after a late write in the expired period, and after any edit of the expression. It also stored filler whose status words had expired.
Each read now returns the end of the expired period with its points, and a job deletes nothing before it. That needs no second hash of the rule.

## Measurements

`BenchmarkRules` in `test/outputtest`: 2,000 devices with 21 streams, each with an alarm and a derived power, and 40 changes of alarms a second, for 20 s.
The command has one thread. It shares two cores of a busy virtual machine with the writer, two nodes and three replicas. A delay runs from the sample's time to the webhook.

| Rate | Cores of the command | Median delay, in each run | Worst delay, in each run | Age of the derived streams |
| --- | --- | --- | --- | --- |
| 30 | 0.39 to 0.43 | 0.10, 0.13, 0.20 s | 0.53, 0.35, 1.30 s | Up to 0.98 s |
| 60 | 0.42 to 0.48 | 0.13, 0.11, 0.61 s | 0.44, 0.41, 2.67 s | Up to 0.93 s |
| 120 | 0.35 | 1.23 s | 3.95 s | 30 s |

In these runs, the expected number of alarms arrived, and 40 checked streams equalled their queries. Two further runs gave no figures: at 30 Hz a node was taken over during the
check, and its queries timed out; at 120 Hz the backlog did not end within a minute. At 120 Hz the two cores are saturated. A cluster on other machines is not measured.

## On a quiet host

One later run gave the command a core of its own on 32 cores. At 120 Hz it used 0.61 of that core, and the slowest alarm took 216 ms.
