# Flagged samples stay out of statistics

## Problem

Only analyses applied status words. A window of 60 Hz and one flagged zero had a mean of 30, the explorer drew a collapse, and `completeness` reported 600 of 600 for a device that sent only invalid frames.
`exclude_status=bad` read every point, so it could not be the default of a plot.

## Decisions

| Question | Chosen | Rejected, and not built |
| --- | --- | --- |
| Omit or warn | Windows omit, and warn | A warning alone, which Grafana does not show |
| Where to filter | The gateway corrects the owner's windows, and divides only those whose status summaries show flags | At the write, which would lose unsynchronized but valid magnitudes, and fails for a late status. At the owner, which usually lacks the status stream. |
| A device that is invalid for weeks | Equal counts of samples and bad words empty a window without a read | Reading all points to prove that their times are equal |
| A bound on the points read | None: the cost follows the number of flagged periods | NaN beyond a budget, which blanks the plot of a device with frequent flags |
| Stored points | `raw` reads no status. A join and the commands warn. | Omitting them from exports, which must restore what was stored |
| An ambiguous status stream | A warning in plain queries | The refusal of analyses, which would make a stream unplottable |
| The count in each window | On request | Always, which changes the columns of every existing program |

The Go client's `Windows` and the native protocol still use every stored point. They are the building blocks of this filter, and the benchmark's read path.

## The lookup of status streams

A stream without a status stream has at least 10 possible names to rule out. The first version made three sequential requests: the tags, the names beside the stream, and those above it.
In one run, `latest` of one such stream took 7.0 ms instead of 1.6 ms. One request now asks for all of them. From 64 streams, one listing of the names with `/stat` removes the streams that cannot have one.

Three alternating runs of `BenchmarkQuantities`, on 4 cores of a host with a load of about 60 on 32 cores, in ms, with 0.4.0 in parentheses. A day has 10.4 million points and 144 flagged periods.

| Selection | Windows | Latest | Completeness |
| --- | --- | --- | --- |
| One stream without a status stream | 6.4 to 6.7 (2.6 to 5.1) | 2.3 to 3.9 (1.4 to 1.9) | 5.0 to 5.8 (2.3 to 4.0) |
| 6,000 of them | 1,621 to 2,273 (961 to 1,891) | 212 to 324 (213 to 244) | 317 to 353 (196 to 275) |
| One flagged stream, 1 s | 8.5 to 11.3 (4.1 to 5.1) | 2.6 to 4.7 (2.2 to 2.9) | 6.8 to 10.9 (2.8 to 4.5) |
| One flagged stream, a day | 99 to 175 (3.1 to 5.2) | 2.8 to 5.7 (1.6 to 2.6) | 114 to 186 (2.9 to 4.3) |
| 6,000 streams, 300 of them flagged | 2,003 to 2,461 (1,350 to 1,526) | 434 to 441 (152 to 226) | 768 to 894 (153 to 243) |

The figures of 0.4.0 are for the wrong answer. With `exclude_status=bad`, three streams of a day took 520 to 855 ms instead of 889 to 1,410 ms.
The lookup still costs 1 to 3 ms here, and makes a query depend on the ranges of the possible names. A tag that the writer sets, or a placement key, would remove that.

## The newest frame

I assumed that a sample and its word differ in arrival by too little to matter. With one writer of flagged zeros and three nodes, 181 of 529 live queries of windows returned filler,
as did 52 of 1,002 of a quantity and 1 of 402 searches. Treating a sample after the last bad word as flagged would be wrong for a status that is stored only on errors.
A query now fixes the latest sample of each flagged live stream, waits up to 250 ms for its word, and ignores later samples. The same test then had no filler in 453, 760 and 297 queries.

## The median base

`relative_to=median` replaced the median by the level at an end of the interval when that looked more normal. A long sag and a short swell at the start have the same shape, so that was a guess.
Those cases now use the tag `nominal`, or are refused. Requiring the tag always was rejected, because the plain median is what the parameter asks for, and the tutorial and the dashboard use it on untagged streams.

## Size

The filter of windows, the lookup and the wait add about 480 lines to `internal/query/quantity`, and about 290 to `internal/gateway/export`.

## What a review changed

| Finding | Change | Cost |
| --- | --- | --- |
| Equal counts emptied a window although half of its samples had no word at their times | The shortcut is gone. No summary proves that two streams have equal times. | Every flagged sample is read: 4 million took 102 to 135 ms. That is an open stall for months of them. |
| The wait depended on flagged words that were already stored, so the first filler passed. A late word passed silently. | The wait precedes the count, for every stream with a status stream, and ends in a warning | One request for the ends, which need no values. A status that is stored only on errors gives live queries that warning. |
| An unavailable range of a possible name failed the windows of a stream without a status stream | HTTP gives up the lookup after 10 s, with a warning | None for a takeover: with a paused node, five queries took 0.3 to 0.4 s |
| The Go client's windows and completeness included filler | They share the gateway's code. They fail where that warns of an uncertain status stream, because they return no warnings. | Below |

The lookup is now concurrent with the query. These are medians in ms of 180 alternating HTTP requests for one warm stream, in three runs, with 3 nodes on 4 cores of a loaded host:

| Query | 0.4.0 | Sequential lookup | Concurrent lookup |
| --- | --- | --- | --- |
| Up to 1,000 windows, without a status stream | 7.1, 7.2, 6.9 | 8.7, 9.3, 8.7 | 7.4, 8.1, 7.5 |
| Up to 10 windows | 5.2, 5.8, 8.4 | 7.3, 8.2, 12.6 | 5.8, 6.8, 10.2 |
| Up to 1,000 windows, with a status stream | 10.9, 11.0, 9.9 | 17.0, 17.2, 15.1 | 13.0, 13.2, 12.5 |
| `latest` | 9.8, 6.8, 6.4 | 12.7, 10.8, 10.4 | 11.6, 8.8, 8.3 |
| `raw`, which has no lookup | 8.9, 9.0, 9.1 | 6.1, 5.5, 6.1 | 6.6, 6.3, 6.5 |

The Go client has only IDs, so it needs the name first. Its windows took 2.8 to 3.2 ms, and 1.7 to 1.9 ms with `WithFlaggedSamples`, which is the path of 0.4.0.
`phasorbench` and the history recorder use that path, because they check the stored points. A cache of missing status streams was rejected, because it would be silently wrong once one is created.
To remove the lookup, the owner of a stream must know its status stream.

A join of 4,096 streams of 1,500 points, with a status stream each, raised a node's resident memory by 131 MiB, and by 83 MiB without the status streams.
