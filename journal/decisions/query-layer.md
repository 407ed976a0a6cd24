# One query layer

## The problem

Ten seconds of 40,000 streams took 20 s, in ten joins of 4,096. A scan fetched 1,024 streams at a time, in calls of 128, and each round waited for its slowest stream.
The logic was in three places. `export.Request` had 103 methods that parsed text, called the client and wrote output. The Go client had a second copy of the rules for flagged samples.
A node answered a native search through the HTTP API's client, which called nodes. The simulation ran none of this.

## The design

A `query.Plan` goes to a `query.Executor`, which reads through a `source.Reader`. The client and the nodes supply different routers. [Queries](../../docs/internals/queries.md#layers) has the layers.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does an owner receive? | The existing stateless call for one page of each target, with a status mask | A whole plan over a streaming call. A retry after a takeover would need a cursor for every kind of result. It was only argued. |
| Which streams are filtered on their owners? | Those with placement keys | All. Each owner would repeat the lookup of the same status streams on the other nodes, and a node of 0.4.0 ignores the mask. |
| Are relative searches pushed down? | No. Owners search the stored values, and the executor applies thresholds. | A median base depends on the interval, which a second page changes. |
| How does a batch exceed 100,000 streams? | The query is repeated for spans of ranges | Paging by name, which visits every range for every page |
| What is a partition? | A span of ranges and an interval, as the parameters of an ordinary query | State on a node, which would be lost with it |
| How is a scan consistent? | A whole snapshot whose name has its expiry | A field in the record, which is a further stored format for the same effect |
| Does `export` create a snapshot? | No | It would flush every range for an event in the past, and the command would need the scope `write`. |
| What does Arrow look like? | `name`, `time`, `value` by default. `layout=arrays` omits repeated times: 387 MB instead of 961. | One column for each stream needs all 384 MB in the gateway, or 40,000 columns in each of many batches. |

Moving the code did not make it smaller. The client's read side, `export`, `query` and the node's service had 10,732 lines, and 12,309 after the move, which also brought the owners' filter, the node's router and the pipeline.
The client's part fell from 2,080 to 1,051, and `export` from 2,842 to 1,943. With the queries of the fleet, the total is 13,834.

## Measurements

Four nodes, the other servers and the client shared 4 cores of a host with a load of 50 to 80, on a file store. Wall times varied by a factor of two, so the table has the processor seconds of all nodes.
There were 2,000 devices of 20 streams, and the queries read 10 s at 120 Hz. Each figure is the range of two or three repeated runs. Nothing here was measured on S3 or beside live writes.

| Query | As first built | Now | Wall time now |
| --- | --- | --- | --- |
| `read_frame`, keyed | 5.8 to 6.0 | 4.5 to 5.9, and 1.8 in Python | 3.6 to 4.2 s |
| `latest`, plain | 2.4 to 2.6 | 1.0 to 1.2 | 0.6 s |
| `latest`, keyed | 5.7 to 6.0 | 1.2 to 1.4 | 0.6 s |
| `batch/windows` of 1 s, keyed | 14.7 to 15.4 | 3.7 to 5.0 | 2.1 to 2.5 s |
| `events` of 8,000 voltages, keyed | 1.2 to 1.5 | 1.1 to 1.3 | 0.6 s |
| `quality`, keyed | 8.8 to 9.9 | 3.7 to 5.0 | 2.0 to 2.6 s |

The first keyed runs had 38,245 streams, because the loader had not waited for its last writes.

- The first owners were slower than the gateway. Each call listed all ranges, to learn which of its streams could have a status stream. They now ask for the usual name first, and list only their own ranges.
- A regular expression for names such as `df/dt` ran several times for each stream. With five lookups for each device, it took 0.25 of the gateway's 1.9 s.
- Every search first ran 256 streams at a time instead of 16. With the race detector, a test that moves the range every third call then timed out, because each move cancels all calls in progress.
  Streams with equal thresholds now share a request, and only `relative_to=median` keeps that concurrency.
- Checking distances in blocks, and remembering the next row, took `rate=10` for a day from 1.26 to 0.6 s (`BenchmarkResampleADay`). The two were not measured apart. Time slices in parallel were not built.

## What remains

An extract is far from its limit of 0.1 s, and no single cost dominates. An owner spends 30% on decoding and encoding the two leaves that the interval cuts, and 25% on garbage collection.
Sending those leaves whole would move a part of that to the gateway. Half of Python's time was the first touch of the frame's memory on this virtual machine: 0.96 s, against 0.04 s the second time.
`latest` lists, sorts and describes its streams with their tags, which alone takes 0.3 to 0.5 s.

Omitting flagged samples still costs time in the windows of one stream. These are 1,000 windows through the Go client, against `WithFlaggedSamples`, which makes the one call of 0.4.0:

| Stream | Default | With flagged samples |
| --- | --- | --- |
| Keyed, with a status stream | 2.8 to 3.1 ms | 2.1 to 2.4 ms |
| Plain, with a status stream | 2.8 to 4.6 ms | 1.8 ms |
| Plain, without one | 4.0 ms | 1.8 to 1.9 ms |

The last row asks every node whether one of about 15 names exists. A cache of that answer would miss a status stream that was just written, unless its writer waited for every node. So the remedy is a placement key, or the tag `status_stream=none`.

## Independent review

A cluster of 0.4.0 answered 999 HTTP queries, and answered them again with one upgraded node and after the finalization. The first difference of each kind was inspected.
They were changes of flagged samples, `rate` and the median base, the text of a warning, and the last digits of means.
`aggregate`, `events`, `quality`, windows and single points equaled NumPy for 70 plain and 70 keyed devices with flags, gaps and NaNs, and for the keyed ones after late corrections.
A Go program of 0.4.0 read plain and former names, and was refused for new keyed names in six kinds of query and in a subscription.

| Finding | Change |
| --- | --- |
| A scan or a partitioned export with `rate` and an omitted bound silently lacked the row before the first point or after the last | The plan widens the extent of the points by the radius of a row |
| `pmu1::V A/B` silently kept the samples that `pmu1::status` flags, while `pmu1/V A/B` is refused or has a warning | The key is one of the shorter prefixes |
| An imported column `Bus1::VA` became a keyed stream, and so silently lost the column `status` of its file | The import sets `status_stream` |

These stay:

- Other writers of `site/pmu1::VA` and `site/status` need the tag. A lookup outside the key would make each keyed stream without a status stream depend on other ranges.
- A batch of points with `exclude_status` or `rate` reads one stream at a time. With `exclude_status=bad`, 120,000 streams had no reply after 100 s on a busy host, against 6 s without it.
- Any reader can take all 32 scans for 7 days, or delete the scan of another. Both cause errors, and the limit of other snapshots is separate.
