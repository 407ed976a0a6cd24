# Behind nginx, a node crash gave a partial result as a complete one

**Found by** an independent tester (a model).

**How it showed.** `read_frame` returned 2,097,152 of 10,368,000 rows without an error, and `curl --fail` exited with 0 for a partial CSV file.

**Cause.** nginx sends HTTP/1.0 by default. Such a reply has no chunks, so the end of the connection ended it. pyarrow accepts a stream without its end marker.

**Fix.** A node spools a reply to HTTP/1.0, and sends it with a `Content-Length`. Refusing HTTP/1.0 was rejected, because it would stop working installations.
The Python client also requires Arrow's end marker, and retries without it.

**Tests.** `TestRequestsAndRepliesAreComplete/ReplyToHTTP10HasALength`, `test_arrow_reply_without_its_end_marker_is_retried`.

**Cost.** With HTTP/1.0, the first byte waits for the whole result, which is limited to 4 GiB of temporary space.
