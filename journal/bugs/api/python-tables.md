# The Python tables lost rows, buffered whole scans, and depended on one node

**Found by** an independent tester, who ran each query on a native DuckDB table too, and killed and paused a node during Dask jobs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `time IN (...)`, and a join on a few times, omitted every time with nanoseconds | DuckDB 1.5.1 truncates the set that it pushes down to microseconds, for any Arrow table | The set gets every nanosecond around those, and DuckDB's own filter then selects exactly | `test_duckdb` |
| A client that paused after one batch of 100 million rows grew to 1,977 MiB in 12 s, and aborted at its exit | An Arrow scanner reads all of its input, however slow its consumer is | DuckDB pulls from a plain reader: 470 MiB | `test_scanner_waits_for_its_consumer` |
| A job failed at the end of its `with` block if its first node had died, and kept its snapshot | The deletion of a scan was not repeated | It is repeated, and an absent scan is no error | `test_scan_deletion_is_repeated` |
| A paused node made a job of 11 s take 48 s | Each of its partitions tried it first, for 5 s | A process avoids a silent URL for a minute: 13 s | `test_partitions_avoid_a_silent_owner` |

Each figure is one run on a loaded host.

The widened set has 1,999 times for each listed one, so a list of 5,000 times costs 4 s. Planning the scan with that set took 29 s for 1,000 times, so the plan uses only the two extremes of each.
The filter cannot be dropped instead, because DuckDB does not repeat the comparisons that share its expression.
