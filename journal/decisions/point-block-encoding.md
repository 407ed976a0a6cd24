# Point blocks: one encoding from the client to the journal

## Problem

A point is 32 bytes with its stream ID and timestamp. It crosses the network four times and is written to three disks. A
range has 2.4 streams, so even a header for each range would be larger than its values.

## Options

Journal bytes for each point, for 78 streams in a block, with record headers (`BenchmarkSliceRead` in the commit "Compare
segment and log layouts"):

| Encoding | Single frames | 12 frames |
| --- | --- | --- |
| ID, timestamp and float64 for each point (computed) | 32 | 32 |
| Layout, one timestamp for each frame, float64 (computed) | 8.4 | 8.1 |
| The same with float32 where that is exact | **4.41** | 4.1 (computed) |
| The same with bit-packed differences in each column | no gain: the first value is whole | **2.05** |

A *layout* names a list of (stream, range, epoch) once. One stream is a layout of one column, so frames and backfill are the
same code. A segment defines its layouts again, which costs about 1.5% and keeps it decodable alone.

Differences against the previous block would bring single frames near 2 bytes too. That was not built: a retry that splits a
block for new owners would have to encode a chain again, and the node would have to decode before it journals.

## What it gained

Packing runs on the client. The node validates lengths, and journals the bytes as they are.

On one 8-core virtual machine, `peer` went from 2.9 to 5.5 M points for each CPU second, with packing and the longer rewrite
delay together. That comparison was wrong: a second run on the same machine is always faster, because the host has already
backed its memory. First runs on fresh machines gave 2.9 before and 2.9 to 3.3 after. The two changes were not separated. What
is certain is that packing halves the bytes on the network, in the log and in the replica's memory.
