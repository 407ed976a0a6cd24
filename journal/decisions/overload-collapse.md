# Why goodput collapsed under overload

## Problem

After [flow control](flow-control.md), the goodput of `overload` still fell to zero. The 5 s session timeout was the suspect. Sampling the metrics
of all servers every 2 s, on a shared 32-core host, showed that the timeouts were an effect of other faults.

| Evidence | Cause | Change |
| --- | --- | --- |
| The replicas had no free memory for 5 s, and the nodes accepted nothing | Eviction waited behind the outlines, in one maintenance pass | Eviction is a task of its own |
| 4,069 refusals for 4,096 connections | Each refusal for lack of space closed a connection | The connection stays open, and the refusal counts as a response of the path |
| Goodput stayed near 1 M points/s for 25 s more. 3,727 sockets had unread data, some for over 2 s, while the generator used one core | Event loops took a lock that each connect and close held. In a second run, four loops waited for it for up to 5.5 s in total within 3 s | The loops take no such lock |
| The nodes fell from 95 to 25 M points/s without having flushed | The limit of 4 GiB of records without a file came before every trigger of a flush, so writes waited for rewrites | That limit also triggers flushes |
| Space returned up to 17 s after those flushes | Freeing waited for all outlines, and rewrites did not skip released segments | The replica frees after each 64 MiB of outlines, and skips such rewrites |

## Results

Each row is three runs on a quiet 32-core host. `overload` was shortened to 8 s of calibration, and loads of 0.5, 1.5, 10 and 0.5 for 4, 2, 1 and 35 s.
The runs were stopped before the read-back. One run with all changes on the shared host read 2.45 billion points back without an error.
Figures are in M points/s. The changes within a row were not timed alone.

| Changes | Measured capacity | Lowest 5 s | Mean from 10 to 40 s |
| --- | --- | --- | --- |
| None | 61, 99, 88 | 2, 0, 0 | 23, 40, 45 |
| The first three, and slower polls of a full socket | 116, 111, 115 | 15, 14, 11 | 24, 23, 24 |
| The same, alternating with the next row | 84, 130, 131 | 16, 15, 15 | 31, 20, 31 |
| All five, and small requests | 118, 134, 131 | 20, 21, 20 | 45, 44, 54 |

The first three changes did not raise the mean. The offered load is proportional to the measured capacity, so it also rose.

## Not kept

- **Requests of at most 32 KiB of points** (9e9d642). A write completes only when all its nodes have acknowledged it, and large requests were suspected of making
  connections advance unevenly. Goodput varied as much with small ones. The last row was not measured again without them.
- **At most 3 ms of sends on the caller's goroutine** (5e79af9). In three pairs of `fleet-backfill`, shortened to 14 s, the p99 of the generator's delay fell from
  158 to 223 ms to 104 to 158 ms. The longest stall was 409 to 530 ms, against 403 to 496 ms without it. The small requests and earlier flushes were in the same candidate.

## What remains

Goodput is about 40% of a capacity that was measured without a flush. Nodes on one host advance at rates that differ by a factor of two or more, and the
slowest one determines the goodput. On the shared host, a write spent up to 5.6 s in a node.

In `fleet-backfill`, the servers, the fleet's generator, the backfill and the exports use nearly all 32 cores. A large part of the fleet's latency passes before its call begins.
Flow control sees only the delay of commits, so it does not prevent that.
