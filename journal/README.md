# Journal

`decisions/` has one file for each key design decision: the problem, the options with their numbers, and what failed. `bugs/` has one for each bug that was
found, by area. An entry describes the code of its time, and a later one can replace it. The [manual](../docs/internals/README.md) describes today's design.

## Decisions

### Writes and takeovers

- [Takeover: no election, no lease, and no replay before writes](decisions/takeover.md)
- [Noticing an exit before the kernel has unmapped the process](decisions/exit-detection.md)
- [One failure detector](decisions/failure-detection.md)
- [A backoff replaces the seal budget](decisions/detector-backoff.md)
- [Placement knows the sites, and weighs ranges by load](decisions/sites-and-load-in-placement.md)
- [Planned moves, and the return of a site](decisions/planned-moves.md)
- [An overloaded journal group sheds whole nodes](decisions/overloaded-groups.md)
- [The distance of the producers](decisions/producer-distance.md)
- [Finding a machine that is slow but alive](decisions/degraded-machines.md)
- [Losing a third of the nodes, and getting them back](decisions/large-takeovers.md)
- [Queries read pending slices, and the replay is paced](decisions/reads-during-replay.md)
- [A slow replica, a slow etcd leader, and the layout](decisions/slow-minorities.md)
- [The timeline of a lost site](decisions/site-loss-timeline.md)
- [Drain and shutdown](decisions/drain-and-shutdown.md)
- [The client's write queue is a state machine](decisions/write-queue.md)
- [Write connections outlive route changes](decisions/write-sessions.md)
- [Framed TCP streams for the write path](decisions/framed-streams.md)
- [A client routes around a faulty path](decisions/forwarding.md)
- [Small producers write through an aggregator](decisions/aggregation.md)
- [One selector chooses every path](decisions/one-path-selector.md)
- [Small writes wait and share messages](decisions/request-pacing.md)
- [Single frames: fewer messages or lower latency, but not both](decisions/single-frames.md)
- [The latency of `fleet` is thread wake-ups](decisions/write-path-wakeups.md)
- [Point blocks: one encoding from the client to the journal](decisions/point-block-encoding.md)
- [Retries and hedges](decisions/retries.md)
- [One mechanism makes retries safe](decisions/one-mechanism-for-retries.md)
- [Connection storms](decisions/connection-storms.md)
- [The cost of a point in `peer`](decisions/cost-of-a-point.md)
- [Placement keys, and the cost of the write path](decisions/locality.md)
- [The cost of `grid`, and of a thousand small collectors](decisions/cost-of-grid.md)
- [The cost of an idle cluster](decisions/idle-cost.md)
- [96 M points/s, and 256 nodes](decisions/scale.md)
- [Where the time goes at full size](decisions/where-the-time-goes.md)
- [Only a standing queue shrinks the window](decisions/standing-queues.md)
- [A flush overlaps its batches, and reads ahead for all of their streams](decisions/concurrent-batches.md)
- [A host is judged by its own pauses](decisions/stolen-cpu-time.md)
- [The cost of checkpoints with many ranges](decisions/checkpoint-cost.md)
- [The cost of a join](decisions/cost-of-a-join.md)
- [The owner compares names, and reads them only for chosen IDs](decisions/owner-compares-names.md)

### Load and memory

- [One admission controller, and one space signal](decisions/admission.md)
- [Backfills and exports yield to live frames](decisions/shedding.md)
- [Flow control follows delay](decisions/flow-control.md)
- [Overload slows writers, and does not multiply their load](decisions/overload.md)
- [Why goodput collapsed under overload](decisions/overload-collapse.md)
- [Queries share half of the processors in time slices](decisions/query-admission.md)
- [The memory of requests in progress](decisions/request-memory.md)
- [The heap goal stays at its recent peak](decisions/heap-goal.md)
- [Writes outlast the buffers in an outage of the object store](decisions/spilled-buffers.md)
- [The nodes of a host flush one at a time](decisions/flush-queue.md)
- [Rewrites and replays are bounded by decoded size](decisions/decoded-size.md)

### Journal replicas and the config store

- [A shared log, rewritten into range-sorted segment files](decisions/segment-layout.md)
- [A replica is its disk](decisions/disk-identity.md)
- [Bounding a congested replica](decisions/replica-bounds.md)
- [A replica's memory and directory](decisions/replica-memory.md)
- [A lost disk beside a reverted one cannot be detected](decisions/reverted-majority.md)
- [The cost of the control plane: every server mirrors every range](decisions/control-plane-cost.md)
- [A coordinator that returns with an empty, old or corrupt disk](decisions/coordinator-rejoin.md)
- [Six members in three sites](decisions/six-members.md)
- [A slow or failed etcd leader](decisions/slow-config-store.md)
- [One key for a transfer or a flush, and one transaction for a takeover](decisions/shared-range-keys.md)
- [Restoring the config store](decisions/config-store-restore.md)
- [Only a checkpoint permits a deletion](decisions/checkpoint-chain.md)
- [Continuing in one of two sites](decisions/promotion.md)
- [One comparison of histories](decisions/one-comparison-of-histories.md)
- [An object store in each site](decisions/a-store-in-each-site.md)
- [Which history is current](decisions/current-history.md)
- [Losses that a further attempt did not fix](decisions/remaining-config-store-losses.md)
- [Reading one page of a segment's header](decisions/paged-segment-index.md)

### Storage

- [Write buffer](decisions/write-buffer.md)
- [The write path only adds to the buffers' queue](decisions/buffer-locks.md)
- [Committed writes wait in a queue, and reach the buffers stream by stream](decisions/deferred-apply.md)
- [A flush has bounded memory, and keeps what succeeded](decisions/bounded-flush.md)
- [Tree shape](decisions/tree-shape.md)
- [Leaf compression](decisions/leaf-compression.md)
- [The store keeps conflicting values](decisions/conflicting-values.md)
- [Garbage collection](decisions/garbage-collection.md)
- [Statistics that outlive the points](decisions/retention-rules.md)
- [Snapshots, undo and data backup](decisions/snapshots-undo-and-backup.md)
- [A snapshot's size is exact or absent](decisions/exact-snapshot-sizes.md)
- [A repair saves intact leaves, and flushes before it drops deferred writes](decisions/repair-saves-leaves.md)
- [Telling the object store from its copy](decisions/object-store-identity.md)
- [Incomplete copies of the object store](decisions/incomplete-store-copies.md)
- [Defective replies of S3 servers, and credentials](decisions/defective-s3-servers.md)
- [Flushes during the absence of a store](decisions/flushes-during-an-absence.md)

### Queries

- [Queries are stateless pages of compressed blocks](decisions/query-pages.md)
- [One query layer](decisions/query-layer.md)
- [The page judges a median by the number of its streams](decisions/median-of-the-fleet.md)
- [Fleet-wide reads](decisions/fleet-reads.md)
- [Tuning the reads](decisions/read-tuning.md)
- [Cold zoom](decisions/cold-zoom.md)
- [Rows of a join, and gaps in an excursion](decisions/joins-and-gaps.md)
- [Phasor quantities](decisions/phasor-quantities.md)
- [Analyses that are right by default](decisions/analysis-defaults.md)
- [Resampling computes a quantity first](decisions/resampling-at-stored-times.md)
- [Flagged samples stay out of statistics](decisions/flagged-samples-in-statistics.md)
- [How a query learns that it has conflicts](decisions/conflict-warning.md)
- [Changed intervals](decisions/changed-intervals.md)
- [Subscriptions](decisions/subscriptions.md)
- [Resumable catch-ups, and the load of subscribers](decisions/resumable-catch-ups.md)
- [Resolve names without I/O, and derive keyed IDs by inverting the range hash](decisions/names-without-io.md)
- [Record the first status stream with its own ID](decisions/own-status-streams-and-literal-ids.md)
- [Correcting tags](decisions/tag-updates.md)
- [The web page](decisions/web-page.md)
- [Tables for existing engines](decisions/engine-tables.md)
- [The base of a relative search is a median of samples](decisions/median-of-samples.md)

### Collector and files

- [The collector assigns frames to runs, and reads no points](decisions/collector-runs.md)
- [The cluster decides who owns a collector's stream name](decisions/collector-names.md)
- [A layout that returns has a generation](decisions/layout-generations.md)
- [An unconfirmed configuration is assumed, and checked later](decisions/collector-confirmation.md)
- [A collector reads its sockets in shards](decisions/collector-cost.md)
- [The health of devices lives on one node](decisions/device-health.md)
- [Buffering in the collector](decisions/collector-buffer.md)
- [A device whose clock goes back](decisions/clock-jumps.md)
- [A live C37.118 frame is sent after a fixed wait](decisions/c37118-output.md)
- [Rules evaluate live data from memory, and query everything else](decisions/rules.md)
- [An alarm revises its past instead of waiting for it](decisions/alarm-revisions.md)
- [Names of stations](decisions/station-names.md)
- [Text and file formats](decisions/text-and-file-formats.md)
- [Ambiguous and damaged files](decisions/ambiguous-and-damaged-files.md)
- [Inputs that `import` refuses](decisions/refused-inputs.md)
- [The importer refuses where it used to guess](decisions/import-refuses-instead-of-guessing.md)
- [Arrow writes and the Python client](decisions/arrow-writes.md)

### Operations

- [TLS, tokens and the guard](decisions/security.md)
- [Tokens for one substation, revocation without files, and sign-in](decisions/prefixes-and-sign-in.md)
- [Where the audit log lives, and who writes it](decisions/audit-log.md)
- [What the status knows about servers that are gone](decisions/status-registry.md)
- [The history of cluster events](decisions/cluster-events.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Serve only format version 4 and later](decisions/oldest-served-version.md)
- [Which reads wait for their audit entry](decisions/durable-export-entries.md)

### Testing and the structure of the code

- [Deterministic simulation](decisions/simulation.md)
- [Checking histories of real processes](decisions/history-checker.md)
- [Design of the benchmark](decisions/benchmark-design.md)
- [Measuring random faults](decisions/random-faults.md)
- [Checking the collector at full size](decisions/device-workload.md)
- [Separate machines: power loss, partitions and scale](decisions/separate-machines.md)
- [Independent checks](decisions/independent-check.md)
- [Independent check of the sites](decisions/independent-check-sites.md)
- [Independent check of writes](decisions/independent-check-writes.md)
- [The independent check of retention, tokens, fleet queries and outputs](decisions/independent-check-access.md)
- [The check of records after the last fix](decisions/independent-check-final.md)
- [The stages of CI](decisions/ci-stages.md)
- [Fewer mechanisms, but more code](decisions/fewer-mechanisms.md)

## Bugs

The name of each file says what went wrong.

| Directory | Area |
| --- | --- |
| [api](bugs/api) | HTTP, line protocol, Python, names, tags and retries |
| [backup-restore](bugs/backup-restore) | Backups, restores, checkpoints and rollbacks |
| [cluster](bugs/cluster) | Takeovers, handoffs, paths and load |
| [collector](bugs/collector) | The collector |
| [config-store](bugs/config-store) | Coordinators and etcd |
| [history](bugs/history) | Snapshots, undo, changes, subscriptions and retention |
| [import-export](bugs/import-export) | Files |
| [journal](bugs/journal) | Journal replicas and their disks |
| [quantities](bugs/quantities) | Quantities and resampling |
| [rules](bugs/rules) | Derived streams and alarms |
| [security](bugs/security) | Tokens and certificates |
| [storage](bugs/storage) | Flushes, damage and the object store |
