# Python's `list_streams` never returned, or omitted streams

**Found by** an independent tester (a model).

**How it showed.** With 1,000 or more names, it requested one page without end. With equal names at the end of a page, it listed 1,000 of 1,200 streams.

**Cause.** The server ignored `limit` and `after` for named streams, and the client sent `after` without `after_id`.

**Fix.** The server pages named streams if the request has either parameter, which also repairs released clients. The client sends `after_id`.

**Tests.** `TestRequestsAndRepliesAreComplete/ListedStreamsHavePages`, `test_streams_of_equal_names_continue_after_the_last_id`.
