# Arrow writes and the Python client

## Problem

A Python process wrote 0.9 to 1.4 million points per second as JSON. The goal was 20 million in each direction.

All figures are from `phasordb dev` with four nodes, on a machine with 32 cores and a load average of 150 to 390. Each is the range of three runs,
in millions of points per second. The reads are of unflushed points.

## The layout

A body has a column of times and a column for each stream, as the result of a join does, so a result can be written back. A row for each point,
with the name in a dictionary, would need 20 bytes instead of 8 and a grouping step in the server. It was not built.

## The decoder

The first plan was the IPC reader of the Arrow library, with an allocator that draws on the pool of writes. That reader allocates its lists of fields
and metadata with `make`, from lengths in the message, and its size limits do not cover them. With one length of a 1,008-byte body changed to 2^20,
it allocated 92 MB. A length can be 4,096 times that, and Go cannot recover from exhausted memory.

`internal/formats/arrowstream` therefore reads the few tables that this layout needs with the FlatBuffers runtime, and reserves before it allocates.
It refuses compressed buffers and a batch with more cells than its bytes can hold, so a body has at most 16 million points, as in JSON.
Sixteen concurrent bodies of that size were all stored, with a peak of 818 MiB in the node.

## The client

| Write of 100 streams | Rate |
| --- | --- |
| JSON | 0.9 to 1.4 |
| Arrow, one request at a time | 6.5 to 13.5 |
| Arrow, four requests at a time | 18.6 to 29.6 |

Concurrent requests can be stored in any order, so the client uses them only if no time repeats.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Convert a frame of float64 without a Series for each column | Write of 4,000 streams of 1,200 points | 7.8 to 11.2 | 12.2 to 13.4 |
| Copy the chunks of a reply into one buffer | Read of 100 streams with TLS | 18.2 to 19.2 | 21.9 to 23.7 |
| The same | Read of one stream | 15.4 to 16.4 | 11.2 to 23.6 |

These runs did not alternate, and the load varied between them.

The conversion to pandas was the suspected cost of a read, but it takes 30 ms for 10 million points. The client waited for the server during about
60% of the transfer. Wide, short frames miss the goal in both directions.

The client uses `urllib`, so that it depends only on pyarrow and pandas. The cost is a connection for each request.
