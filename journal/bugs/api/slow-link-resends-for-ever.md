# A Go writer on a slow link resent its blocks without end

- **Found by** an independent tester (a model).
- **Symptom.** A client with an uplink of 4 Mbit/s wrote 262,144 points to one stream on each of 8 nodes. It saturated the link, and no write was acknowledged.
- **Cause.** Each new connection sent the block, of up to 2 MiB, from its first byte. A connection without an acknowledgement was replaced after at most 20 s.
  Most ended much earlier: the saturated link dropped probes at random, so the path changed several times a second.
- **Fix.** The node reports that a request is still arriving, which restarts the timeout. After three restarts, a change of path no longer ends a connection with a large request.
  A longer timeout alone was tried first, and completed no write. Watching the client's socket was rejected, because a forwarder or a proxy hides the progress.
- **Cost.** If the fourth path in a row fails during a large request, the writer waits for the timeout of 5 to 20 s instead of a probe. The node must be of this release.
- **Tests.** `TestWriteCompletesOnALinkThatNeedsOver20SecondsForOneRequest`, `TestChangesOfPathRestartALargeRequestOnlyThreeTimes` and `TestSlowFrameIsReportedWhileItArrives`.
