# Cold zoom

## Problem

A zoom to 2,000 windows should take 500 ms from a cold node, when each request takes 20 to 100 ms and 0.2% of them take 2 s more.
The earlier figure of 39 ms came from a server on loopback. With that latency, the medians at two years were 0.34 to 3.3 s.

`BenchmarkColdZoom` in `test/longhistory` writes one stream of 120 Hz in 5-minute flushes, of which 1% lack 30 s that arrive up to a day
later. It queries a running node over HTTP, with SeaweedFS behind the proxy, and checks every window. It showed three costs:

- Six dependent round trips: the catalog, four levels of nodes, and the leaves. Even a zoom to a few seconds took 414 ms.
- Each flush puts the stream in another object, so some widths need 500 to 1,000 requests. They went out 64 at a time.
- Among that many requests, one is usually an outlier, and its hedge came after a fixed 1 s.

## Options

| Option | Result |
| --- | --- |
| Copy each 10 hours of bottom nodes together in the background | Not built. It removes no round trip, and windows below 2^37 ns still need leaves from every flush. The estimated gain was 60 ms |
| Copy the leaves together too | Not built. An estimated 375 ms, for writing all data twice, and one read for each stream and flush, which is the cost that had to be removed from [garbage collection](garbage-collection.md) |
| One level fewer, with 2,048 entries in the top node | Not built. Every late write would replace 110 KB |
| Read the 64 KiB before a bottom node, where its leaves usually are | Not built. The size depends on the data, and late writes move the node |
| Store the byte ranges of a bottom node's leaves in its entry | Chosen. It costs 0.0006 bytes for each point, and the collector needs it too |

The first guess was that compaction would be necessary. Counting showed that the round trips and the outliers cost the time, and that
500 concurrent requests cost little more than 5.

## What each change gains

These are medians of 15 queries on two years, in milliseconds, with one change removed at a time. The first row has 5 queries. The host was shared.

| | Width 2^41 | 2^36 | 2^21 |
| --- | --- | --- | --- |
| Before all changes | 705 | 1,571 | 414 |
| With all of them | 375 | 406 | 327 |
| Hedging after a fixed 1 s, instead of by the observed latency | 1,298 | 1,354 | 400 |
| No second request at once for a round of few reads | 448 | 452 | 382 |
| At most 64 requests for each batch | 616 | 430 | 318 |
| No leaf spans | 348 | 498, with 1,051 requests instead of 559 | 298 |

The leaf spans do not affect the first and the last column, so those differences show the noise. Two more changes were measured on 73 days:

- Bottom nodes span 2^37 ns instead of 2^38, which is the distance between the aligned cuts of the leaves. Windows of 2^37 went from
  943 requests and 553 ms to 54 and 234. It has costs: 2^41 needs 448 requests instead of 320, and warm aligned windows take 0.45 ms in the
  tree instead of 0.25. A point now takes 1.723 bytes instead of 1.717, which includes the versions that entries gained at the same time.
- A zoom without bounds read the first and the last point, although it needs only their times, which the catalog has. After a restart, it
  went from 591 to 303 ms.

A losing request is not canceled at once. That would close its connection, and would leave only the faster of two requests in the latency estimate.

## What remains

- The tail. Of 495 queries on both histories, the slowest took 541 ms. Only two of the 33 series had one above 500 ms.
- Slower streams cover more flushes with the same number of points. At 30 Hz, the width 2^38 needs 2,030 requests and 520 ms, and the other
  measured widths at most 380 ms. Only copying the leaves would lower that.
- Windows that are not aligned need a path to a leaf for each boundary, up to three requests each. They were not measured with latency.
