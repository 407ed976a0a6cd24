# Queries are stateless pages of compressed blocks

## Problem

A raw read must run in bounded memory at 100 M points/s, survive a takeover without a gap or a duplicate, and cost the owner little,
because the owner also ingests. A join reads up to thousands of streams in step.

## Pages instead of a server stream

The first plan was a streaming RPC that the client resumes after a failure. It was dropped before it was built, so there are no numbers for it:

- A stream holds its snapshot for as long as the receiver takes. That pins write buffers and delays the collection of objects.
- A join needs flow control for each stream, so it would hold one RPC and one snapshot for each.
- Resuming needs "continue from this time" anyway, and that alone is a complete protocol.

So each call takes a snapshot, fills at most 8 MiB, and returns the interval that remains. A retry and a next page are the same request. The costs are one
read barrier for each page (a whole one-page query takes 1.1 ms), and that a result of several pages is not one snapshot. A resumed stream is not either.

## Blocks instead of columns

Measured on a 32-core host that other jobs kept at a load average of 45 to 70; three alternating runs of `go test ./internal/gateway/httpapi -bench 'LongStream/ScanRaw'`,
with `AcceptsBlocks` switched in `client/query_raw.go`.

| What the node sends | 100 M points, M points/s |
| --- | --- |
| Two columns, 16 bytes a point | 11.3, 10.6, 9.2 |
| Stored leaves unchanged, decoded by the client in parallel | 100, 128, 136 (156 and 165 in two runs at a lower load) |

Columns remain for callers that have no codec.

Leaves at the ends of an interval, unflushed tails and leaves with corrections are not intact. They were first sent as columns, and are now compressed again.
For 1,000 streams x 10 s, as the fastest of 41 calls in each of three alternating runs on a heavily loaded host:

| Those points as | Unflushed, ms | Flushed, ms |
| --- | --- | --- |
| Columns | 40.1, 21.9, 23.3 | 31.1, 17.9, 20.6 |
| New blocks | 21.7, 22.2, 14.4 | 15.9, 16.2, 15.8 |

The medians (21 to 60 ms) were too noisy to rank the two. Blocks were kept because they also send several times fewer bytes, which loopback does not reward.

## A wrong guess

Pages first had a deadline that started with the call. The tree computes a wide window query in parallel before it emits anything, so a query slower than the
deadline would have returned one window for each call. The deadline now starts at the first element, and the tree is told how many windows fit in the page.
