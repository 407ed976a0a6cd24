# A small collector's memory grew by 10 MiB each minute of an outage

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With one device at 30 Hz and the cluster down, the resident size rose from 52 to 124 MiB in 7 minutes, for 0.6 MiB of frames.
- **Cause.** A goroutine waited for the writes of each batch interval. The limits counted only the bytes of frames.
- **Fix.** Frames that wait for queries are verified once for each round. At most 4,096 goroutines wait for the others, and later frames stay in the spool.
- **Test.** `TestOutageStartsNoGoroutineForEachEntry`, `TestRepeatedBacklogIsVerifiedOnce`.
- **Cost.** A range that refuses writes for over 200 s delays a small collector's writes to the others, as it always did once the client's buffer was full.
