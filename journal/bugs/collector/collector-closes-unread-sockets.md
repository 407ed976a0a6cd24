# The collector closed connections that held unread frames

- **Found by** an independent tester (a model).
- **Symptom.** After a pause of 6 s, 19 to 37 of 50 TCP devices lost the whole pause. With `--batch-interval=10s`, no frame was stored.
- **Cause.** The check for silence raced with the reader, which also slept for a whole batch interval. Closing a socket discarded its receive buffer, also at SIGTERM.
- **Fix.** A silence counts only if it persists after the reader has had time to run. Every TCP and UDP socket is drained before it is closed. A reader sleeps for at most 100 ms.
- **Test.** `TestInterruptedReaderReadsTheFramesInItsSocket` and `TestBatchIntervalAboveTheSilenceTimeoutLosesNoFrame`.
- **Cost.** A silent device is connected again 0.5 s later.
