# The memory of requests in progress

## Problem

A node limited the number of requests and their encoded sizes. Neither bounds memory: two bytes decode to a mutation, a line of
line protocol gives its tags to every field, and a scan reads ahead for a client that reads nothing. HTTP bodies reserved their announced
size, so four stalled uploads blocked all others.

## Design

Each kind of request has a pool in `internal/platform/budget`. The alternatives were rejected by reasoning, and not built.

- **Reserve as the bytes arrive.** Reserving the announced size lets a four-byte prefix take 64 MiB. Requests that grow in steps can deadlock,
  so one at a time may overdraw. That also admits a valid request that exceeds its pool.
- **Revoke stalled peers only during a shortage.** A short fixed timeout would disconnect slow clients that harm nobody.
- **Scale scans down instead of refusing them.** A scan with full batches needs up to about 100 MiB, so a pool would admit three.
  Without read-ahead memory, it uses batches of a sixteenth.
- **End the connection with the most layouts.** Refusing the newest would let idle connections block all new streams.
- A query response counts as large until it is sent. A timeout of 2 s let unread responses accumulate. The cost is that 16 slow
  clients reduce the pages of others to 128 KiB.

| Input to one of three nodes; one run each | Peak memory before | After |
| --- | --- | --- |
| 16 bodies that decompress to 1 GiB, then four of 16 million points | 1,577 MiB, sealed | 848 MiB |
| 300 writers of 1.3 MB | 776 MiB, sealed | 637 MiB |
| One line with 64 tags and 199,000 fields | 2,976 MiB | 92 MiB, refused |
| 32 such lines of 15,000 fields, which is just below the limit | Not measured | 1,051 MiB |
| 32 unread exports of 4,096 streams | 3,879 MiB, sealed | 812 MiB |
| 100 frames of 64 MiB that lack their last byte | Not measured | 243 MiB |

## What else delayed heartbeats

With memory bounded and the event loop limited to 5 ms for each poll, nodes were still sealed for lags of 80 to 266 ms. The first guess
was the load of the host. Traces of the runtime showed two causes in the node:

1. Hundreds of runnable handlers made other goroutines wait 50 ms. Large bodies are now allocated, decompressed and parsed in the
   [time slices](query-admission.md) of queries.
2. Some collections took 90 to 125 ms instead of 5 while buffers grew. The probable cause is a large copy into new pages, which cannot
   be preempted. Buffers are now copied in parts.

No node was sealed in the two runs after both changes. Their separate gains were not measured.

Small HTTP writes also waited up to 6.8 s behind large ones, because all shared one `client.Writer`. With a second one for large requests, the longest took 0.3 s.
