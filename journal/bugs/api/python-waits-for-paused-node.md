# A paused node delays a Python write, and could fail it

- **Found by** an independent tester (a model).
- **Symptom.** A write waited 90 s for a paused node. If the URL before it was down, the write then failed, although other nodes were healthy.
- **Cause.** `timeout_seconds` (90) exceeds `retry_seconds` (30), which had started at the first failure.
- **Fix.** The first timeout of a request starts that period again.
- **Tests.** `test_silent_node_leaves_retry_seconds_for_the_next_one`, `test_timeouts_end_after_retry_seconds`.

**Open.** The wait itself: `test_write_leaves_a_silent_node_within_30_seconds` is an expected failure. A healthy node is also silent for up to 40 s while it waits for memory and a takeover.
A shorter default would repeat those writes, and before `finalize` a repetition can take effect twice. It was therefore not built.
