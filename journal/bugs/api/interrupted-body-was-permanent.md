# A body that stalled got a permanent error

**Found by** an independent tester (a model), by reading.

**How it showed.** A write whose body timed out or ended early got 400, after which Telegraf discards its batch.

**Cause.** One function read both the connection and the gzip stream, and reported any failure as `invalid`.

**Fix.** A failure of the connection is `unavailable`. Damaged gzip data stays `invalid`.

**Test.** `TestRequestsAndRepliesAreComplete/InterruptedBodyIsRetryable`.
