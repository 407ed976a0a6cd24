# An S3 reply with status 200 was believed, whatever its body

**Found by** an independent tester (a model), with a mock S3 server.

**How it showed.** One PUT got an error document with status 200. The flush succeeded and released its journal, and 1,900 of 4,000 acknowledged points then
returned `data_loss`. Such a listing was empty, so garbage collection missed its suspension and deleted objects. Such a read reported intact data as
damaged, and such a deletion counted as done.

**Cause.** minio-go looks for an error in a successful reply only for copies and multipart uploads, and its XML decoder accepts any root element.

**Fix.** One `http.RoundTripper` requires the evidence of each operation: an `ETag` and no error document for a PUT, the right root element for a listing and a deletion,
and a matching `Content-Range` for a read. Anything else is a transient failure, and so is truncated XML. Searching the body only for `<Error>` was rejected, because it
accepts an empty reply and a proxy's page. The status 416 now needs an S3 error document, as 404 already did: a proxy sends it for a range beyond its own page.

**Tests.** `TestEveryOperationRetriesAReplyWithStatus200ThatIsNotItsResult`, `TestStatus416WithoutAnErrorDocumentIsNotATruncatedObject`. The mock of the older tests now sends an `ETag`.

**Cost.** A proxy that removes `ETag` or `Content-Range` no longer works.
