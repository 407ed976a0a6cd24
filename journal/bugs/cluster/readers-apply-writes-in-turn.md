# Waiting readers each applied newer writes

- **Found by:** a load of several kinds of large request at once (a model).
- **Symptom:** beside large writes and wide joins, a deletion of one stream took over 30 s. A goroutine profile had 277 reads waiting for one mutex.
- **Cause:** each reader took the mutex in turn, and applied all that was queued by then. Under steady writes, the wait was the number of readers times the duration of an application.
- **Fix:** a reader applies nothing if an application has begun since its call.
- **Test:** `TestWaitingReaderAppliesNoChangeThatFollowsItsCall`.
- **Result:** at most 40 reads waited for that mutex in four profiles. The deletion still took over 30 s, for [another cause](../api/wide-requests-delay-short-queries.md).
