# The latency of `fleet` is thread wake-ups

## Problem

With 64 node processes on one host, the first version acknowledged in 18 to 34 ms at the median, against a goal of 3. It used
25 cores for 5 M points/s, a load that needs less than one in large batches. The host made 600,000 context switches a second.

## Roofline

Eight collectors send a frame to 64 nodes 120 times a second: 61,440 requests a second, of 78 points. A request and its
acknowledgement are 2 messages, and a record 6 more, so there are 250,000 to 490,000 messages a second. At the 8 µs of half an
idle loopback round trip, that is 2 to 4 cores. The floor of one acknowledgement is two round trips and an `fdatasync`, 0.4 ms.
But a frame is acknowledged when the slowest of its 64 parts is, so its median is about the 99th percentile of a part.

Measured here, a send that wakes a process takes 11 µs, and a context switch about 25 µs more, mostly in interrupts between
virtual processors. In a node, 42% of the samples are the scheduler, 27% are socket calls, and 3% are the buffers.

## What was tried

A quarter of `fleet` (16 nodes, 8 collectors) on 8-core virtual machines, one run each. Compare only within a row.

| Change | Median, before and after | CPU time | Kept |
| --- | --- | --- | --- |
| Socket calls that do not wake the runtime's monitor thread, and small completions on the receiving goroutine | 22.6, 10.9 ms | Nodes -15% | Yes |
| `GOMAXPROCS=2` everywhere | 19.0, 17.1 ms; p99 three times as high | -3% | No |
| `GOMAXPROCS=1` on nodes, 2 on replicas | 5.0, 4.5 ms; p99 19, 38 ms | Nodes -18% | No: a flush or a query then blocks ingest |
| Nodes and replicas pinned to separate cores | 10.9, 10.8 ms; p99 62, 448 ms | The same | No |
| One sync goroutine on a replica, not two that overlap | 11.0, 9.3 ms | Replicas -6% | Yes |
| That, and at most one sync each 1.5 ms | 6.1, 5.0 ms | -14% | No |

All of `fleet-crash` on the 32-core host, alternately, three runs each:

| Change | Median before | After | CPU time | Kept |
| --- | --- | --- | --- | --- |
| One sync goroutine, at most one sync a millisecond, and the heap goal | 10.3 to 12.9 ms | 10.4 to 11.5 ms | Replicas -14% | Without the pacing, which delays a light load |
| The caller of a write sends on idle connections, and [deferred apply](deferred-apply.md) | 10.9 to 30 ms | 10.4 to 14.9 ms | Generator -15% in the quiet runs | Yes |

## Where it stands

The median is about 10 ms, and the goal is missed. Each saving was absorbed: a node keeps one small record in flight, so a
faster round trip means more records, and the host stays saturated. A query, which has no `fdatasync` and one part, takes 2 ms
in the same run, and a cluster of 4 nodes acknowledges in under 3 ms. The saturation also triples the p99 of unaffected streams
during a replay.

What is left to try: one event loop for all framed connections of a process, so that acknowledgements which arrive together
wake one thread; and a minimum interval between the records of a node that applies only while the host is busy.
