# A malformed URL parameter was ignored

**Found by** an independent tester (a model).

**How it showed.** `db=load50%` and `db=load75%` both got 204 and wrote to one stream, so the second overwrote the first.

**Cause.** `URL.Query` discards what it cannot parse. The snapshot handlers used it too, so `POST /v1/snapshots?prefix=50%` made a whole snapshot instead of failing.

**Fix.** Every handler of the HTTP API uses the parser that reports the error.

**Test.** `TestRequestsAndRepliesAreComplete/MalformedParameterIsRefused`.
