# Committed writes wait in a queue, and reach the buffers stream by stream

## Problem

`peer` stayed near 60 M points/s with half of its 16 cores idle. Each node applied a request to its buffers on one goroutine
before it acknowledged it: 156 streams, 12 points each, and several cache misses for each stream.

## Options

1. Apply each request on several goroutines. A request is 80 µs of work, too little to fork for.
2. Shard the buffers by range, each with its own goroutine. Every request then wakes every shard, which `fleet` cannot afford.
3. Acknowledge first. Queue the mutation, and make every reader and flush empty the queue before it looks.

The third makes batches as large as wanted. A batch is regrouped by stream, so a buffer receives one long run, and the
streams are divided among up to four goroutines. The replica's rewrite needs the same regrouping, so both use
`record.Transposer`, and the frame-by-frame path of the buffer was removed.

## Result

`peer` for 10 s, alternately, three runs each. The host was noisy in the first pair. The second column also has the client's
[inline send](write-path-wakeups.md), which acts on the generator's cores.

| | Before | After |
| --- | --- | --- |
| M points/s | 47.7, 54.2, 63.3 | 68.2, 71.9, 77.1 |
| M points for each CPU second | 5.6, 6.6, 7.9 | 7.7, 8.2, 8.8 |

Under `fleet` it gained nothing: the guess that the buffers mattered there was wrong, for they are 3% of a node's time. It
costs there: the median query went from 2.0 to 2.7 ms, and a node that had received a backfill peaked at 325 MiB, against 196.

## Roofline

For each point of `peer`, the servers must receive and send 2 bytes seven times (about 4 ns), checksum and write them three
times (3 ns), unpack (2 ns), and compress and summarize (8 ns): about 17 ns, or 60 M points for each CPU second. The measured
113 to 130 ns are 80% in the nodes. The largest parts in profiles are first-touch page faults
([heap goal](heap-goal.md)), the 32,000 requests a second with their eight messages each, and the flush, which decodes and
merges partial chunks.
