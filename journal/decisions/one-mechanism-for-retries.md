# One mechanism makes retries safe

## Problem

Release 0.4.0 had three tables for one job. A `Writer` had producer marks. An HTTP request had request marks, and also a shared table of attempt numbers, which needed
ownership stamps, the status 412 and a bitmap of the remaining ranges. A client implemented six header parameters.

The marks were in etcd, so they were few: 16 requests for each range, and 16 producers after 10 minutes. Four known stalls came from these tables.
Up to 50 MB of marks in each checkpoint caused half of a fifth. The Python client waited 90 s for a paused node.

## Decision

An HTTP client is a producer. Its header has a producer and a number, and the owner looks up every attempt, the first one too, under the mutex that assigns the position.
A late attempt is then a duplicate, so nothing has to fence it. [The protocol](../../docs/internals/protocol.md#resent-mutations) has the rules.

Marks are evicted in the order of the journal. At format version 5 they are a blob below the root, and the record of the range keeps only their bounds, in about 25 bytes.
The bounds tell a new owner whether a lookup needs the blob. An ordinary takeover therefore does not wait for the object store.

### What bounds a producer without a mark

After an eviction, a producer without a mark is either new or forgotten. The owner needs a value that is fixed before the first attempt, and that it can compare with what it has evicted.
These options were argued, and only the last was built:

| Option | Why not |
| --- | --- |
| A config store revision as a stamp, which was the first plan | It needs no clock. But a client's first request gets 412, and each mark needs the revision of its flush. No revision bounds an unflushed mark, so many marks would have to force a flush. A client of 0.4.0 also changes its stamp between attempts, so only its `start_time` bounds them, and that comparison would have stayed as a second one. |
| No bound: the guarantee ends with the mark | A very late attempt would replace a correction silently. |
| A set of intervals of evicted numbers, without any clock in the owner | A producer whose clock jumps spans two intervals, and a clock that stays an hour ahead still covers the present. |
| **The request's number, which is a Unix time** | One comparison serves both headers, and the stored marks of 0.4.0 keep their meaning. |

No clock affects safety, because the owner only compares the numbers of requests with each other. The cost is in availability: an evicted number from the future makes a range refuse
lower ones, and now first attempts too. So an owner refuses a number that is 5 minutes ahead of the median clock of its journal group, and evicts future numbers last.
What remains needs wrong clocks on a gateway and on most of a group (`TestKnownIssueEvictedRequestsFromFastClocksFailLaterOnes`). A bound in the future that 0.4.0 has stored has the same effect.

### Other choices

- **The same header name.** A node of 0.4.0 ignores an unknown header, and would store the request without a guarantee. It refuses an unknown parameter.
- **No check of the format version in the gateway.** It sends the new form without a stamp, which an owner of 0.4.0 always refuses. A new owner refuses it before version 5.
- **A later request of the producer gives an error, not 200.** The client may have given up the earlier one, or may share a producer between threads by mistake. A digest does the same for a reused number.
- **One copy of the blob, without repair.** Its loss counts as an eviction. Putting it in the catalog would have needed no new pointer, but every cold query would read it.
- **Python probes the node.** A short timeout that doubles would restart each long query and upload. A busy node answers the probe, and a paused one does not.

## Checks

The model has two requests of one or two producers, late attempts, partly stored requests, takeovers, and evictions from every table. It passed with 49.7 million states at two takeovers
and any number of evictions, which took 8 minutes. The committed bounds take about 7 s, and each of 12 mutants fails. The model does not have the rules for mixed releases.

The simulation now has a client for each header, whose stored requests arrive again through any gateway. Without the lookup, its checker reports a second effect within a simulated second.

In a rolling upgrade with three kills and the rollback of one node, the Python client of 0.4.0 wrote and corrected 5,695 requests of 12 streams. Half of the first attempts were withheld and delivered later,
and each request was repeated after its correction. No call failed, and no point was wrong. An earlier version of that script also duplicated first attempts that had succeeded, and found wrong points.
The manual of 0.4.0 forbids that, and its owners do not look up a first attempt from its gateways.

## Measurements

Old and new alternated on 4 cores of a shared, busy machine. The differences are within the spread.

| | Before | After |
| --- | --- | --- |
| Native writes without a flush, million points/s | 2.43, 2.01, 2.27, 2.34 | 2.26, 2.52, 2.30, 2.42 |
| Native writes with a flush every 3 s, thousand points for each CPU second | 739, 756, 734, 773, 790 | 691, 725, 776, 752, 784 |
| `smoke`, thousand points for each CPU second | 67.0, 68.6, 69.0 | 65.2, 67.9, 64.7 |
| `smoke`, longest write at a kill, ms | 59, 41, 28 | 49, 44, 38 |
| Python's transport, 1,000 streams in each request, requests/s | 195, 168, 254, 121, 94, 100, 119, 125 | 154, 260, 232, 118, 151, 76, 98, 109 |
| The same, longest write at a kill, ms | 633, 185, 351, 551, 608, 457, 459, 448 | 288, 615, 395, 228, 256, 336, 247, 366 |
| The client of 0.4.0 on the new servers: requests/s; longest write | | 118, 191, 180; 484, 501, 1,294 ms |

`smoke` was 1 to 6% lower in all three pairs, in which the new binary always ran second. The other native rows, mostly in the opposite order, do not show that.
The cost of full tables, of up to 160 KB for each range and flush, was not measured.

## A wrong guess: less code

The plan was to delete about 600 lines. The files of the mechanism had 1,429 lines without tests, and now have 1,793. The table of attempts, the bitmap's logic, the second kind of table and
the mutable context value are gone. The blob with its lazy read, the second header and the lookup among uncommitted mutations added more. Of the total, 196 lines are in the two files
that serve only the header and the gateways of 0.4.0. What shrank is the client's side: two parameters instead of six, and no 412.

## What no server can decide

A request without a number that a proxy delivers late still replaces later changes. The server receives the same bytes in both of these histories, on connections that stay open until the reply:

| Time | A: a late attempt | B: three intended writes |
| --- | --- | --- |
| 0 s | The client sends x=1. The proxy holds it, and the client gives up | Nothing |
| 10 s | The retry x=1 arrives, and gets 200 | The client writes x=1, and gets 200 |
| 11 s | The correction x=2 arrives, and gets 200 | The client writes x=2, and gets 200 |
| 12 s | The proxy delivers the held x=1 | The client restores x=1 |

In A the right result is 2. In B it is 1, because the last write wins, and an acknowledged write must be readable. A server that acts alike on equal input is wrong in one of them.
Refusing a body that it has seen before would refuse B, and refusing all requests without a number would refuse curl and Telegraf.

The cases that a server can recognize were handled already: it ignores a request whose connection is closed, and stops sending one whose client has gone. A client avoids the rest with the header.

Bounded space cannot remember unboundedly many producers either. So a write that is in progress while thousands of other producers use its range, which then moves, still fails with `may_be_stored`.
