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

## The floor, measured

The arithmetic above was too hopeful. A throwaway C program had the topology of `fleet` and nothing else: 8 senders, 64
single-threaded nodes and 3 replicas in `epoll` loops, with requests of 320 bytes and an `fdatasync`. One run each, on the idle host:

| Model | p50 / p99, ms | Cores |
| --- | --- | --- |
| One record in flight, one thread in a replica | 7.3 / 10.4 | 10.3 |
| 8 records in flight | 5.0 / 7.3 | 10.8 |
| One record, 3 threads in a replica | 4.3 / 7.2 | 13.5 |
| 8 records, 3 threads | 3.4 / 5.5 | 14.3 |
| 8 records, 2 threads, and nodes that poll every 400 µs instead of being woken | 3.1 / 5.2 | 13.8 |
| Nodes that poll, and no disk at all | 1.9 / 4.6 | 13.8 |

So on this host a program that does no work misses the 3 ms too. A send that wakes an idle virtual processor takes about
30 µs, which makes 2 ms for the 64 parts of a frame, and as much for a replica's 64 acknowledgements. The model also showed
that the wrong guess was the single record in flight: it had been chosen to save messages, and it doubles the wait.

## Event loops

One goroutine now serves all framed connections of a process, up to 128, from its own `epoll` instance. The sockets leave the
runtime's poller, which would otherwise still wake a thread for each message. A handler that must wait returns
`ErrWouldBlock`, and continues on the goroutine of its connection. A replica sends its acknowledgements during its next sync.

All of `fleet` on the 32-core host, 10 to 18 s, one run for each figure. The hypervisor withheld 2 to 6 cores in the rows
marked (a), and under 0.6 in the others. Compare only rows of the same kind.

| Variant | p50 / p99, ms | Kept |
| --- | --- | --- |
| Before (a) | 20.3 / 54.6 | |
| Loops, and acknowledgements during the next sync (a) | 10.1 / 26.3 | Yes |
| That, with 4 records in flight (a) | 9.2 / 30.4 | No |
| A loop that blocks in `epoll_wait` and keeps its processor, 1 and 4 records (a) | 10.9 / 28.5, 14.5 / 59.2 | No: up to 45% more context switches, probably from the runtime's preemptions |
| Before | 10.3 / 23.2 | |
| Loops, 1 record in flight | 6.7 / 16.1 | |
| Loops, 2 records, 24 connections for each loop | 6.5 / 18.8, 6.6 / 20.4 | |
| Loops, 2 records, one loop in a replica | 6.0 / 17.6, 6.3 / 18.0 | Yes |
| The sends of a frame and of a sync spread over 2 to 4 goroutines | 5.7 / 16.1 against 6.3 / 17.8; 7.4 / 23.7 against 7.6 / 19.5 | No: within the noise |
| `GOMAXPROCS` 4 on nodes and 8 on replicas | 6.3 / 17.8 | No |
| A scheduler slice of 100 µs; `SCHED_BATCH` | 7.8 / 21.0; 7.4 / 20.3, against 7.6 / 19.5 | No |
| A heap goal four times as high | 6.2 / 16.7 | No |
| No segment rewrites at all | 7.5 / 14.3 | No |

The second record gains little on loopback. It stays because it also hides half of a real network's round trip. The loops raised
`peer` from 8.1 and 8.8 to 10.4 and 10.7 M points for each CPU second, together with [direct I/O](overload.md).

With 256 nodes, one goroutine needs a whole frame period for the sends of a frame, and after a takeover it fell further behind each
second. A goroutine for each 64 nodes changed the worst stall of a run of 24 s from 2,391 to 409 ms (one run each, on different hosts).

## Where it stands

The median is about 6 ms and the p99 about 18, which is 1.8 and 3.3 times the model's. The goal is missed. The product uses
22 cores where the model uses 14. In a node, 60% of the samples are socket calls and the sleep between them. The rest of the
difference is real work that the model lacks: rewrites (1.3 cores), buffers, queries and garbage collection. A frame waits for the
slowest of 64 nodes, so each of those reaches the p99 when it delays one node in 6,400.

[Single frames](single-frames.md) continues this with placement, relaying, and a second attempt at the blocking loop.
