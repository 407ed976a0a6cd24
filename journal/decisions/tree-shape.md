# Tree shape

## Problem

Leaves take about 1.65 bytes for each point, and the goal for everything is 1.8. A flush adds 36,000 points to a stream, or
10,000 under heavy load, so nodes and copy-on-write garbage may take 1.5 to 5 KB. Two years (7.6e9 points) must become 2,000
windows in 100 ms from a cold object store, which permits three or four dependent reads.

## Options

Only the last was built. The garbage of the others is calculated from entries of 46 to 55 bytes and half-full nodes.

| Shape | Garbage for each flush of a stream | Objection |
| --- | --- | --- |
| Fixed time partition, fan-out 64 | 7 KB | Too much garbage. Leaves must be cut on the partition, at any sample rate |
| Fixed time partition, fan-out 16 | 3 KB | Six levels |
| B-tree split by count | 7 KB | No window boundary is a node boundary, so each window reads a whole path |
| Bottom-up builder that reuses untouched subtrees | | Descending backfill leaves a chain of one-child nodes in each flush, and the height grows linearly |
| B-tree split at the most aligned time, with the right edge as separate top subtrees | 1.2 to 1.9 KB, measured | |

Readers use only the order and the summaries of entries, so the shape can change without a new format.

- Fan-outs are 44, 20 and then 160. The low nodes are rewritten in every flush, and the tall ones cost a round trip each.
- A leaf is cut where it crosses a multiple of the node span, when it is written. Cutting when its node splits would
  rewrite an old leaf in a quarter to a half of the flushes, and leave garbage in a long-lived object.
- The two lowest top subtrees and the catalogs go to their own object. Collecting it takes 625 streams from 1.731 to
  1.698 bytes for each point, and 12,500 streams with short flushes from 1.747 to 1.662.
- Names and tags are apart from the catalog, so a flush does not rewrite them and a query does not read them.
- A point in the far future defeats the separate right edge. After one day, that keeps 1.739 bytes instead of 1.712, and the
  cost grows with the height. It is not fixed.

## Two years

210,240 flushes of one stream were written to SeaweedFS on loopback: 13.03 GB, or 1.722 bytes for each point without the
short-lived objects. A flush wrote 63,976 bytes in the first tenth and 64,007 in the ninth, with 2.17 reads in both.

| 2,000 aligned windows of | Reads | Cold, mean of 5 | Warm |
| --- | --- | --- | --- |
| 2^45 ns (all, 1,793 windows) | 115 | 33 ms; 43 to 50 ms with the server's volumes evicted from the page cache | 1.8 ms |
| 2^43 | 34 | 16 ms | 0.3 ms |
| 2^41 | 1,011 | 143 ms | 1.7 ms |
| 2^39 | 256 | 43 ms | 0.5 ms |
| 2^37 | 1,912 | 151 ms | 2.9 ms |
| 2^35 | 490 | 54 ms | 3.1 ms |
| 2^29 to 2^13 | 6 to 15 | 12 to 18 ms | 0.04 to 1.8 ms |

The host had a load average of 83. Amazon S3 has several times this server's latency, and the first row needs at least four rounds
of requests there.

## Widths just below a level

In the slow rows above, a window is half of a node, and every node lies in a different object. Two changes of policy reduce the requests. Three alternating runs on 60 days, at a load average above 100:

| Change | Width | Reads | Cold, ms |
| --- | --- | --- | --- |
| The top subtree of height 2 grows to 128 entries, and then splits into 8 adjacent nodes | 2^41 | 1,011 to 140 | 571, 238, 198 to 76, 73, 56 |
| | 2^39 | 256 to 38 | 130, 81, 45 to 23, 26, 23 |
| Leaves are cut at 2^37 instead of 2^38, and reads up to 32 KiB apart are joined | 2^37 | 1,927 to 854 | 551, 307, 192 to 225, 187, 136 |
| | 2^35 | 491 to 481 | 167, 74, 66 to 164, 95, 70 |

A flush uploads 66.2 KB for a stream instead of 64.0, all of the increase in the short-lived object. The kept bytes fell from 1.721
to 1.715 for each point. Not built:

- Copying the children of a node together when it is complete. All streams cross that boundary in one flush, which would then make
  80,000 reads on each node.
- The same delayed split at height 1. It would add 2.5 KB of garbage to every flush of a stream, however small.
- Summaries of each half in an entry, at twice the size of a node.

At 2^37 and 2^36 a query still reads from each flush that it covers. [Cold zoom](cold-zoom.md) continues from here, with latency,
and changes the two lowest fan-outs to 24 and 40.

## Read-ahead

A cursor read up to 4 MiB of leaves and 256 nodes ahead, whatever the page size. A scan of 1,000 streams asks for 32 KiB of each in its
first round. The read-ahead now follows the page: a number of points for raw reads, and a time span for windows.

## Exact windows

2,000 windows over 100 M points decode 2,000 leaves: 30 to 36 ms on one core. Dividing the windows among 8 cores gave 4.8 to
5.4 ms. A query is divided only if its result is small enough to hold, and if it is expected to decode many leaves.

## One merge

Queries and flushes share a cursor: a heap of runs, ordered by their next time, that yields a subtree intact if nothing else
falls in its span. Planning the reads first, from the time spans of the buffered chunks, was rejected: one late point from last
year would make a query descend through the whole year. Prefetching is now only a prediction, and a miss is read on demand.
