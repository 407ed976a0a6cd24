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

## An independent test

These runs used real processes. The wrong clocks came from a build whose `time.Now` adds an offset.

| Finding | Cause | Change |
| --- | --- | --- |
| Two deletions, or two updates of tags, with one header both got 200, and the second had no effect | Only points had a digest | They have one too. It is of the request's text, because `now-5m` gives each attempt another interval. The header of 0.4.0 must keep that release's keys, so it has none |
| One node's clock was 4 minutes fast. After 4,400 requests through it and a kill, all 8 first attempts through a right node failed | The gateway gave its own clock to clients. A replica's summaries evict the lowest numbers, whatever the present is | Gateways use the median clock of their journal group. All first attempts then succeeded at offsets of +4, -2 and +60 minutes. The cost: a wrong majority of a group now suffices, without a wrong gateway |
| Behind a proxy that buffered each upload for 11 s, neither release of the Python client ever succeeded | Each new number was 10 s old when its header arrived | The refusal happens once for each request, so such an upload is sent twice |
| With the object store paused, and after a takeover, one repetition of a flushed request made a first attempt through its gateway fail after 30 s | The owner refused the range, and a gateway has one `Writer` for many requests | The repetition fails after 3 s, and the other request waited for 2 s. Without it, first attempts took under 40 ms |
| Copies of a Python client shared producers, and a node of 0.4.0 gave it a permanent error about a parameter | | A copy has its own producers. The error is retryable, and names the upgrade |

The wrong points of the earlier script are explained. A second delivery of a stored first attempt replaced a correction in all 24 streams of a cluster of 0.4.0.
In a mixed cluster it did so in exactly the 9 streams with an old owner, and only through the old gateway. With new nodes it never did, at either format version.

A damaged blob made the repetition fail with `may_be_stored`, and new requests and flushes continued. `verify` does not read the blob. After a restore, a flushed request failed in
the same way, and an unflushed one was a duplicate. Both Python releases, each in two forked processes of six threads, had no error and no wrong point in 25,810 writes.
The old one ran through a rolling upgrade with a rollback, and both through a pause and a kill.

With 1,000 producers in each of 1,024 ranges, a flush of one point for each of 4,000 streams grew from 1.5 to 25.6 MB, and the three nodes from 368 to 565 MiB together.
The first write after a kill took 67 ms. Marks do not expire, so that cost stays. For 16,384 ranges it would be about 400 MB for each flush of all nodes, which was not run.

Two regressions from 0.4.0 stay open, and both give a truthful error:

- Before the finalization, an upload of 3 s failed when its busy range moved. 0.4.0 refused only the moved ranges, and gave their mutations a later number. That needs the deleted bitmap.
  A refusal of the whole request after any move would repeat for as long as ranges keep moving.
- A bound in the future fails first attempts too. Lowering an implausible bound would end that, but an owner with a slow clock would then lower right ones, and store a request twice.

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
The review agreed: the histories differ only in an intention that the request does not carry. The case is now an [assumption](../../docs/guarantees.md#assumptions), and no longer the known issue L4.

Bounded space cannot remember unboundedly many producers either. So a write that is in progress while thousands of other producers use its range, which then moves, still fails with `may_be_stored`.
