# Tables for existing engines

**Problem.** Long studies need SQL and parallel workers. Scans provide partitions of one state, but each engine has its own way to push a filter down, and two traps give silent wrong answers:
DuckDB truncates a zoned time to microseconds, and a registered reader is empty in its second query.

| Option | Result |
| --- | --- |
| Parse each engine's predicate | Polars serializes it as JSON, and Arrow as the metadata of an IPC file. Both were readable in a trial, but neither is a stable format, and a misread operator would omit rows. |
| A real dataset whose files are the partitions | Not built. Partitions follow ranges of IDs, so a filter on names would exclude almost none. |
| Ask Arrow whether the filter can hold under a condition | Chosen. `get_fragments` decides that for the condition of each fragment, and errs towards yes. |

The names come from one condition for each stream, which took 0.9 s for 40,000. Each bound of the time comes from a bisection of up to 64 conditions. The result is a new scan in the same snapshot.
DuckDB and Polars both pass Arrow expressions to a dataset, so one class serves both. Subclassing `Dataset` is no documented extension point, so the tests use the real engines, and count the rows that were read.

**Wrong guess.** `exclude_status=bad` seemed the right default for `points`, but it refuses a stream without a status stream. Keeping flagged samples with a warning was no
option either, because the warning would appear in the log of a worker. `exclude_status=auto` gives stored points the default of statistics.

Throughput through the engines is not measured.
