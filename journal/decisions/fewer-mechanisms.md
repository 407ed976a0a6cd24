# Fewer mechanisms, but more code

## Problem

A review of release 0.4.0 (a3b81f07) found little copied text, but many duplicated mechanisms: each fix had added one beside the last. It named seven areas, A to G,
asked for one owner and one mechanism in each, and estimated that 7,000 lines would go.

Most of the mechanisms were merged. The estimate was wrong in every area: only the collector and the node became shorter, and the node only because code moved out of it.

Lines on this page are those of Go files, with comments and blank lines, and without `_test.go` files and the generated `internal/pb`. They were counted at a3b81f07 and at f3125bdb.

## The seven areas

| | Owner | What is gone | What remains beside it | Lines | Estimate |
| --- | --- | --- | --- | --- | --- |
| A. [Queries](query-layer.md) | `query.Executor`, which reads through `query/source` | Planning in the client and in the HTTP gateway; the node's search through a client | `export.Request` still has 78 methods, of 87, to parse and encode | 9,790 to 15,134, with scans and the queries of the fleet | 600 fewer |
| B. [Retries](one-mechanism-for-retries.md) | `journal/dedup` | The second table of marks, the table of attempts, and the mutable context value | The header of 0.4.0, in 196 lines. Tickets of administrative calls, and the generations of connections | 1,136 to 1,578 | 600 fewer |
| C. [Collector](collector-runs.md) | `collector/source`, `spool` and `sender`. The store keeps conflicting frames | Reading before writing, with its windows of time; the queue and its two mirrors | A file for each device whose frames wait for a configuration | 5,682 to 5,637, with reloading and the reports of devices. The store gained 1,450 | 1,100 fewer |
| D. [Relays](one-path-selector.md) | `route.Selector` | The second race, with its margins and backoff | Two kinds of relay. A node's calls for a snapshot choose their own path. `Queue` has 105 methods, of 113 | 4,065 to 4,186 | 900 fewer |
| E. [Lineage](one-comparison-of-histories.md) | `cluster/lineage`, for any two states | The mirror's own check, `unchanged_records.go`, and the inferred moves of coordinators | Successions, the samples of a watch, start tokens and disk IDs, each of which refuses a case that no other does | 1,270 to 1,325 when they were merged | 1,000 fewer |
| F. The node | `server/admin` and `server/maintenance` | `Node` has 69 methods instead of 102 | A repair is still a part of the flush in `tree.RangeUpdate`. Closures still connect the parts of an incarnation | 2,856 to 2,215, and 1,847 in the two new packages | Moves 1,500 |
| G. Time and memory | `cluster.Timing`, for the thresholds that depend on the distance between sites | Nothing | 8 memory pools as before. 20 weighted semaphores instead of 16, 23 `retry.Backoff` values instead of 20, and 23 context values instead of 20 | 649 to 743 | 400 fewer |

A to E have one owner each. F is done for administration, but not for repairs. G is done only for the distance between sites.

The rows count these files:

| | At a3b81f07 | Now |
| --- | --- | --- |
| A | `client/query*`, `gateway/export`, `server/node/query`, `clientcore/quantity` and `joinrule` | The first three, and `query` |
| B | `journal/marks` and `requestmarks`, `platform/fencing`, each `ticket.go`, and the files of `ingest` about attempts and marks | `journal/dedup`, `platform/requestid`, and the same kinds of files |
| C | `input/acquisition` | `collector` |
| D | `clientcore/pathselect` and `writequeue` | `route` and `producer` |
| F | `server/node`, without its subdirectories | The same |
| G | `platform/budget` and `retry` | Also `cluster/timing.go` |

### Why D keeps two relays

They do different jobs. A tunnel carries encrypted bytes past a faulty path, for queries too, and its relay sees no token. An aggregator decodes and combines the writes of many small
producers, and without it 200 collectors had a median of 200 ms instead of 54. Clients of 0.4.0 use both. What they had duplicated was the choice of a path, and that exists once.

### Why G has no budget for the process

The plan was one budget, with a named child for each pool. Neither form was built:

| Form | Objection |
| --- | --- |
| The parent is the sum of today's limits | It never refuses what a child admits. It adds a type and a parameter to each constructor, and deletes nothing, because the eight pools are already instances of one `budget.Pool`, each with a name. |
| The parent is smaller, and the children borrow | Unread exports could then take the memory of writes, which the separate pools [exist to prevent](request-memory.md). Each pool also avoids a deadlock by letting one lease overdraw, and that argument does not hold across pools. It needs new measurements under overload. |

The semaphores mostly bound concurrency, and not bytes. The cost of this decision is that no flag scales a node's pools together: their sum is only a [table](../../docs/internals/resources.md).
One `retry.Do` was not built either. The delays already come from one `retry.Backoff`, and the loops around it remain.

## Where the code grew

| Area | a3b81f07 | Now | Growth | Main additions |
| --- | ---: | ---: | ---: | --- |
| Queries and gateways | 11,344 | 17,149 | 5,805 | The executor, scans, queries of the fleet, flagged samples in statistics |
| Storage, collection and repair | 18,928 | 24,455 | 5,527 | Runs, retained statistics, the index, saved points |
| Rules and C37.118 output | 0 | 3,910 | 3,910 | Both are new |
| Simulation, benchmark and local cluster | 21,784 | 25,353 | 3,569 | Sites, devices and reads of the fleet |
| Node and its administration | 11,182 | 14,209 | 3,027 | Spills, runs in subscriptions, retention rules |
| Config store and promotion | 5,932 | 8,856 | 2,924 | Six members, removal, recovery, `promote` |
| Go client and commands | 12,361 | 15,215 | 2,854 | The types and commands of the new features |
| Placement, status and checkpoints | 8,935 | 11,621 | 2,686 | Sites and load in placement, tolerances, the chain of checkpoints |
| Several object stores | 431 | 3,076 | 2,645 | Exclusions, joins and repairs |
| Security and audit | 1,957 | 3,183 | 1,226 | Prefixes, stored tokens, sign-in, audited exports |
| Platform and processes | 8,775 | 9,852 | 1,077 | Transport, admission, former names |
| Import and file formats | 10,396 | 11,131 | 735 | Tables of many streams, spellings of keys |
| Journal and replica | 9,610 | 10,221 | 611 | Marks, excluded replicas |
| Collector and the health of devices | 5,682 | 6,181 | 499 | The tracker of devices |
| **Total** | **127,317** | **164,412** | **37,095** | |

Most of the growth is features that 0.4.0 lacked. Merging saved little, for three reasons:

- **The duplicates were small.** A race or a table of marks has 100 to 300 lines. The bulk is the handling of cases, each of which is a fixed bug with a test, and all had to stay.
- **A rolling upgrade keeps the old form.** The header, the marks in etcd and the names of 0.4.0 can go only when format version 4 is no longer served.
- **Each merged mechanism also fixed the stalls of its predecessors,** with a budget of probes, a blob of marks, or a pipeline.

Large deletions came only from giving up a behavior: [resampling](resampling-at-stored-times.md) went from 1,848 to 764 lines when it stopped predicting samples.

## Dead and copied code

`deadcode -test -tags e2e,fixture ./...` of `golang.org/x/tools` reports only the client's three examples. Without `-test`, it showed a TLS listener and two wrappers that the product
no longer calls, which are now deleted or in test files. The other functions that it names are constructors and probes for the tests of other packages, or conveniences of a few lines.

A search for equal runs of six or more lines found none outside tests and imports. Runs of the same shape were blocks of constants or fields, and short pairs of callers.
