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
