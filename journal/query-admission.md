# Queries share half of the processors in time slices

## Problem

A scan or an export must not stall ingest. Go has no goroutine priorities. When every processor is busy, each step of a write (receive, append, acknowledge)
waits for a preemption, which takes up to 10 ms.

## Options

1. **Fixed slots** (until the commit "Share half of a node's processors among queries in time slices"). A call held one of GOMAXPROCS/2 interactive or
   GOMAXPROCS/4 bulk slots until it ended; later pages and threshold scans were bulk. This was expected to be enough and was not. The tree runs one window query
   on 8 goroutines, which multiplied the limit. Encoding an HTTP reply happened outside any slot. The first page of a long query counted as interactive.
2. **Low-priority threads.** Not built: a descheduled thread would delay every pause of the garbage collector.
3. **Time slices** (`internal/timeslice`, chosen). Tree traversal, block decoding, joining and encoding all draw from one pool of GOMAXPROCS/2 slots. A slot expires
   after 10 ms, which also covers a holder that waits for the object store. Work whose slot has expired is bulk, and can hold only three quarters of the slots. No query
   needs to be classified in advance.

`go test ./internal/httpapi -bench LongStream/Interference -benchtime 3s` times one-point writes and 120-point reads on a node that serves 32 long HTTP queries.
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
