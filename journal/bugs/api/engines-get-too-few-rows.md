# DuckDB and Polars got too few rows

**Found by** an independent model tester.

**Symptom.** With a tag `Unit` on one stream, `WHERE unit = 'Hz'` found none. With Polars 1.40.0, `time == T` found no row. `value > 100` omitted NaN, which a copy of the same rows selected.

**Cause.** DuckDB ignores letter case, and renamed the later column. That Polars truncates a pushed time to microseconds. Arrow evaluated the pushed filters, and gives NaN no order.

**Fix.** The tag in lower case keeps its column. Polars below 1.43.2 is refused. The views multiply each float column by 1, so the engines push no filter on it down, and a scan fails if one arrives. Adding `is_nan` to the pushed filters was rejected: it needs to parse them, and misses joins and `-0.0`.

**Cost.** The engine receives the rows that a filter on `value` removes. The cluster always sent them.

**Test.** `test_filters_on_values_follow_the_rules_of_the_engine`, `test_duckdb_separates_tags_that_differ_in_letter_case`, `test_old_polars_is_refused`.
