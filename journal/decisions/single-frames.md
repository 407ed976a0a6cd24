# Single frames: fewer messages or lower latency, but not both

## Problem

`peer` stores 10 M points for each CPU second, and `fleet` 0.26 M, because each frame becomes 64 requests of 78 points.
The goal for `fleet` is a p50 / p99 of 3 / 10 ms on 8 cores. After the [event loops](write-path-wakeups.md), it has about
6 / 17 ms on 19 cores. **The goal is still missed.** This entry records what each remedy gains and costs.

## Roofline

These counts are from `/proc`, for all servers during `fleet`:

| Each second | Without batching | Measured |
| --- | --- | --- |
| Requests of clients, and their acknowledgements | 61,440 each | 66,000 writes of the generator |
| Records to replicas, and their acknowledgements | 184,320 each | About 115,000 each |
| `write` calls of the servers, each with a `read` at its receiver | 430,000 | 325,000 |
| Threads that sleep and are woken | | 180,000 |

The servers use 19.9 cores, which is 60 µs for each message that they send. In a profile, 20% of the samples are in the unlock
that follows a wake-up, which is where the interrupt to an idle virtual processor is counted. Another 9% are the switch to the woken
thread, and no other function has 2.5%. The points themselves need half a core, at the rate of `peer`.

At that price, 8 cores pay for 133,000 messages a second. Answering the clients takes half of them, and leaves each node 180
records a second, or one in 5.5 ms. So both goals together need fewer requests and fewer messages for each record.

## Options

Each row is `fleet` for 7 s (14 s with regrouping) on a 32-core virtual machine, one run for each figure. Cores and messages cover the last
4 s. One core of steal time adds about 2 ms to the median, so the tables have only the runs with at most 0.6, except where they say so.

| Option | p50 / p99, ms | Cores | Writes of servers, thousands a second | Kept |
| --- | --- | --- | --- | --- |
| None, 3 runs | 7.1 to 8.0 / 22 to 26 | 19.4 to 19.9 | 297 to 334 | |
| A busy event loop blocks in `epoll_wait` | 7.1 / 22 | 18.9 | 306 | Yes |
| One record in flight, not two | 7.5 / 19 | 17.8 | 247 | No: it adds half of a real network's round trip |
| A frame is sent by 4 goroutines | 7.0 / 22 | 19.1 | 308 | No: within the noise |
| Ranges regrouped by their producers, once they have moved | 4.0 / not measured | 16.7 | 263 | No |
| Records relayed by one replica, with 1.5 cores of steal time | 9.9 / 27 | 14.6 | 155 | No |
| That, with the blocking loop, one record in flight, and acknowledgements on the sync goroutine | 8.5 / 20 | 12.7 | 138 | No |

Two more options ran only with 1.7 to 3.8 cores of steal time, and were replaced before they were committed:

| Option | Cores before and after | Why it gains little |
| --- | --- | --- |
| The third replica gets its records together, each 5 ms | 18.6, 17.4 | Writes fell by only 11%, because the nodes cut more records |
| A loop with over 8,000 events a second sleeps 100 µs between polls | 16.7, 16.3 | The replicas' threads were woken as often as before |

### The blocking loop

The earlier attempt at this lost, with more context switches. The runtime's source suggests why: it takes the processor from a goroutine
that has not yielded for 10 ms, and its monitor thread then returns to its shortest interval. The loop now yields each 5 ms. After a pause of 10 ms it waits
in the runtime's poller again, so an idle server has no further wake-ups. A process with fewer than 4 processors never blocks.

It saves 3 to 5% of the servers' CPU time and 10% of the generator's. `peer` went from 8.30 to 8.64 M points for each CPU second, in one pair of runs.
The wrong guess was that the runtime wakes two threads for each event, so that the switches would halve. They did not fall.

### Placement that follows collectors

Stored data and old clients fix the range of a stream, so only whole ranges can move. A range of `fleet` has 2.4 streams, of 2.1 collectors on average.
Commit `83c77f2` has the nodes report the producers of each range. The leader then splits the nodes recursively, each time by the producer that the most
ranges lack. The generator's writes fell from 67,000 to 41,000 a second, and the median to 4.0 ms, which is the best latency of all options.

- Nearly every range moves. Writes stalled for up to 1.7 and 1.1 s in the two runs, and for over 340 ms in each of the first 5 s.
- The replicas still sent 107,000 messages a second, because fewer requests share a record.
- Each takeover and each returning node mixes the ranges again, so the moves would recur. The prototype regroups only once.
- The gain needs few streams in a range. With 800,000 streams, nearly every range has all 8 collectors.

### Relaying through one replica

In commit `3b11d55`, a busy node sends each small record to one replica. The replicas exchange the records and acknowledgements of all nodes
in batches, before and after each sync, and the node gets one answer when a majority is durable. A record takes 2 messages instead of 6.
An acknowledgement names the connection that it belongs to, so the commit rule is unchanged. The relay may lose anything, and the node then resends directly.
It passed 2,500 seeds of the simulation, with 30,050 relayed commits, and `fleet-crash`.

It halves the messages and saves 25 to 35% of the CPU time, for 0.33 to 0.38 M points for each CPU second. It was removed for its cost:

- The median rises by about 1.5 ms, because a record waits for a batch in each direction.
- A replica that goes silent stalls a third of the nodes, and so every frame, until two checks of 25 ms have passed. With direct records it stalls nothing.
- The nodes' wake-ups fall by only 15 to 25%. Each request still wakes its node, and so does nearly each answer.

It is the first thing to restore where CPU time or packets matter more than latency. It was not measured on separate machines.

## Against the first release

The commits ran alternately, with `--duration 8s`. Steal time in `fleet-crash` was 4.0, 0.7 and 1.5 cores for the release, and 0.3 to 0.6 for the other.

| Measure | `89c00c8` | With the blocking loop, as in `c5970a4` |
| --- | --- | --- |
| `fleet-crash`: write stall, ms | 167, 77, 98 | 78, 118, 90 |
| p50, ms | 13.7, 7.1, 8.3 | 7.0, 7.5, 8.4 |
| `peer`: M points/s | 67.9, 64.0, 64.6 | 66.6, 68.5, 62.7 |
| M points for each CPU second | 8.07, 8.63, 8.21 | 7.83, 8.46, 7.54 |

`peer` still costs 2 to 8% more CPU time than in the release, mostly in the nodes. Their profiles show no single cause.

## Other stores on single frames

The load was 8 senders of 5,000 streams at 120 Hz, one frame in each request, open loop for 10 s. Each store ran once, as one process on 16 cores without
replication, with the load generator of the [comparison](../../docs/benchmarks.md#against-other-stores).

| Store | p50 / p99, ms | Cores | M points for each CPU second, until idle | Durable at the acknowledgement |
| --- | --- | --- | --- | --- |
| PhasorDB, `fleet`: 64 nodes and 3 replicas | 7.1 / 22 | 18.9 | 0.26 | On 2 of 3 replicas |
| ClickHouse (chDB 3.4.0), group commit | 13.5 / 33 | 5.1 | 0.93 | Once |
| VictoriaMetrics 1.79.5 | 4.0 / 104 | 6.3 | 0.70 | No |
| InfluxDB 1.6.7 | Overloaded at 1.8 M points/s | 13.9 | 0.13 | Once |

They receive 960 requests a second, where the 64 nodes receive 61,440. The cost of `fleet` is that of its node count.

Later changes are in [request-pacing.md](request-pacing.md) and [aggregation.md](aggregation.md).
