# Connection storms

## Problem

On a host that was short of CPU time, writes stalled for over 30 s without any fault, and the servers logged 300 aborted TLS handshakes a second.
The replicas of the [collapsed long runs](replica-bounds.md) logged up to 1,200 a second.

## The cause of the stall

Four nodes of `f6df7a1`, their replicas and coordinators, and one process with 46 producers and their readers shared two cores, with TLS. Other work
ran on that host too. Each row is one run of 16 or 20 s, and its record was checked. A stall above that time lasted for the whole run.

| Client | Worst stall | Aborted handshakes a second |
| --- | --- | --- |
| `f6df7a1` | 26.6 s | 305 |
| `03c6bea` | 29.5 s | 355 |
| A handshake outlives its caller, as in all further rows | 27.6 s | 345 |
| Path probes reuse connections | 24.5 s | 332 |
| No path probes | 1.1 s | 21 |
| Four probes start in each turn of the run queue (chosen) | 2.7 s | 104 |

The probes sustained the shortage. Every owner looked late, so every client compared paths, and each probe took one or two handshakes. Their limit
of 500 a second was more than the processors could compute, so sessions could not connect within their timeout. The limit now also follows the time for
which a runnable goroutine waits. An idle process starts four probes in about a millisecond.

The wrong guesses:

- The new client was not at fault. The state is bistable, and the released client enters it too. On four cores, one run stalled for 2 s and another for 22 s.
- Canceled handshakes were not the cause, and servers with the changes below did not end the storm either.
- Reusing connections does not help while no probe completes, because a probe that times out closes its connection.

The limit sees only the client's own host. Many idle clients of one slow node were not measured.

## Retries add no connections

| Mechanism | Reason |
| --- | --- |
| Slice reads share one HTTP/2 connection to each replica | HTTP/1 cancels a request by closing its connection, so each hedge and timeout cost a handshake. 500 canceled calls now take one. |
| A handshake outlives its caller, and the next caller continues it | 20 attempts of 40 ms take one handshake instead of 20. One that exceeds its timeout of 2 s still serves the next caller. |
| A server computes handshakes in order, on half of its processors, and skips those whose client has left | With all at once, none finishes in time. |
| A server closes a connection when they take half of its descriptors | Refusing the new connection would also refuse a writer. |

Tests count these effects. Their separate gains under load were not measured.

Other RPCs stay on HTTP/1. On a shared connection, a seal would wait behind a large response, or for TCP's retransmission backoff after a partition.
Session resumption was not built: it keeps the key exchange, and its tickets are invalid after the restart that causes the most handshakes.

## A thousand collectors with placement keys

After a host was killed, `substations-1000-keys-host` kept using more CPU time until the end of the run. Counters in the generator showed why, at a fifth of the size:
for 15 s after the takeover, it sent 120 to 250 probes a second through forwarders, and about 10 directly. That is the ratio of one race. The probes waited in the process's limiter,
so each race saw its first probe unanswered and queued 15 more. Those were sent even after the race had ended.

| Change | Reason |
| --- | --- |
| The limiter omits the probes of ended races | The queue can become empty |
| If its owner advertises a request interval, a writer without an aggregator is late after 250 instead of 50 ms, and tries a second forwarder 500 ms later | A takeover ends before that, and the first write to a successor would itself start a race |
| It replaces a source of its routes after a stall of 1 s instead of 300 ms | The replacement costs a handshake and the whole table, and can end the only working watch |
| A broken watch is replaced after 250 to 500 ms while another source sends | A host has three times as many watches as sessions |
| A route update skips the ranges of owners without a link | `BenchmarkLossOfASite`: 0.74 to 0.88 ms for each client, against 1.60 to 1.82 |

The first four were measured only together. These are three alternating runs of 18 s on 32 cores, with TLS, and all were read back.

| | Write stall, ms | p99 of the unaffected streams in the fault, ms | CPU seconds of the nodes |
| --- | --- | --- | --- |
| Before | 1,996; 901; 1,491 | 1,505; 336; 746 | 278; 245; 277 |
| After | 822; 437; 311 | 297; 254; 168 | 195; 194; 192 |

Such a collector now finds a forwarder about 200 ms later if only its own path fails.

**The goals of 150 ms, and of 1.5 times the normal p99 of 40 ms, are missed.** Without a fault, the servers use 14.7 of the 32 cores and the generator 9, and the hypervisor withheld up to 2.
The routes took 76 to 198 ms, and each update goes to 3,000 watches. At a fifth of the size, the rebalancing after the host's return sent 2,400 updates a second, and raised the longest write from 40 to 145 ms.
