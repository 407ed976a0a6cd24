# Queries share half of the processors in time slices

## Problem

A scan or an export must not stall ingest. Go has no goroutine priorities. When every processor is busy, each step of a write (receive, append, acknowledge)
waits for a preemption, which takes up to 10 ms.

## Options

1. **Fixed slots** (until the commit "Share half of a node's processors among queries in time slices"). A call held one of GOMAXPROCS/2 interactive or
   GOMAXPROCS/4 bulk slots until it ended; later pages and threshold scans were bulk. This was expected to be enough and was not. The tree runs one window query
   on 8 goroutines, which multiplied the limit. Encoding an HTTP reply happened outside any slot. The first page of a long query counted as interactive.
2. **Low-priority threads.** Not built: a descheduled thread would delay every pause of the garbage collector.
3. **Time slices** (chosen; they later became the [admission controller](admission.md)). Tree traversal, block decoding, joining and encoding all draw from one pool of GOMAXPROCS/2 slots. A slot expires
   after 10 ms, which also covers a holder that waits for the object store. Work whose slot has expired is bulk, and can hold only three quarters of the slots. No query
   needs to be classified in advance.

`go test ./internal/gateway/httpapi -bench LongStream/Interference -benchtime 3s` times one-point writes and 120-point reads on a node that serves 32 long HTTP queries.
Two alternating runs on a shared 32-core host with a load average of about 20; p50 / p99 in ms:

| Long queries | Design | Write | Short read |
| --- | --- | --- | --- |
| None | Fixed slots | 1.1 / 3.5, 1.2 / 5.0 | 1.1 / 1.8, 1.4 / 2.1 |
| None | Time slices | 1.2 / 4.4, 1.3 / 5.0 | 1.2 / 1.9, 1.4 / 2.1 |
| Narrow windows over 100 M points | Fixed slots | 7.8 / 168, 3.4 / 31 | 6.6 / 675, 3.4 / 208 |
| | Time slices | 1.3 / 4.5, 1.5 / 17 | 1.3 / 15, 1.5 / 23 |
| CSV exports | Fixed slots | 11.7 / 41, 12.1 / 39 | 11.9 / 55, 14.2 / 52 |
| | Time slices | 1.3 / 5.6, 1.4 / 5.4 | 1.3 / 6.0, 1.4 / 5.5 |

The same change made it safe to encode in parallel. One reply of 10 M points went from 4.4 to 17 M points/s as JSON, from 4.2 to 20 as CSV, and from 6.6 to 12 as
Parquet (one run each).

The limit is for each process. Several nodes on one host can still use all of its processors, and the kernel then decides.

## Queries starved the heartbeats

Slots bound computation, but not what a call holds. Each page is built in memory, and encoded and sent outside any slot. With `GOMAXPROCS=2`, 500 concurrent raw
scans through the Go client took a node to 6.7 GB. It fell silent and was sealed, in both of two runs. 4,000 concurrent short queries did not do that, and the HTTP API
admits only 64 queries.

A semaphore on response bytes was rejected: the size is unknown at the start, so short queries would queue behind scans. Instead a call that finds 16 large responses in
progress gets a small page. The same node then kept its journal under 500 and 2,000 scans, at a peak of 1.6 GB, which includes a run with 32 exports. The write p99 under 500
scans was 21 and 41 ms, against 26 ms before them. The host was less loaded in that run, so only the memory compares directly.

Whether this caused the one false takeover on [separate machines](separate-machines.md) is unknown: those queries were short.

## TLS handshakes starved the heartbeats

Each running RPC has its own HTTP/1.1 connection, and a client kept 32 idle ones for each node. Further concurrent queries opened new connections, and a TLS handshake runs
outside any slot. A node with `GOMAXPROCS=2` on 2 cores served 3,000 goroutines of one client for 8 s, half with raw scans of 80,000 points and half with windows, beside one-point
writes. Temporary code logged heartbeat intervals over 160 ms. The 32-core host was shared, with a load average of about 120.

| Design | Queries | Worst write, ms | Longest heartbeat interval, ms |
| --- | --- | --- | --- |
| Before, without TLS, for 7 s | 10,639 | 307 | Under 160 |
| Before | 2,455; 2,939; 6,599; 2,150 | 2,030; 1,182; 922; 2,937 | 583; 495; 183; 387 |
| 4,096 idle connections | 2,928 | 1,030 | 348 |
| Also at most 200 more concurrent calls each second, beyond 64 (chosen) | 5,276; 11,506; 7,574 | 904; 302; 542 | At most 174 |

No run ended in a seal, so this is a probable cause of those on separate machines, and not a proven one. Contention for the journal writer's mutex was a wrong guess (46 ms at most),
and so were cold reads from S3 (no interval over 160 ms). A fixed limit on calls was rejected, because those that wait for a replay would block all others. The pacing is in the
Go client, so many clients that connect at once can still cause such a burst. 32 joined CSV or Parquet exports delayed a write by up to 180 ms, with no heartbeat interval over 160 ms.

## Waiting for the object store

A call had 8 goroutines, each of which read for one stream or range at a time. A cold lookup of a node's 256 ranges therefore took 32 round trips. A read that lasts 1 ms now
gives up its slot and starts another goroutine, up to 64. Reads from the page cache start none.
