# One damaged stream failed every listing of the cluster

**Found by** an independent tester (a model), before the release of deferred mutations. After one flush had deferred 79 MB of one stream, listings of streams
and of deletions, and queries by prefix, failed with `data_loss`, although they selected only other streams.

**Cause.** A listing loaded whole deferred blobs for their names, tags and deletions, under the 64 MiB limit of a query.

**Fix.** Above that limit, it reads one blob at a time, and keeps and caches it without its points. A separate blob for the names would avoid that read,
but needs changes of the format, the collector and `verify`. Queries of the damaged stream itself still fail above the limit.

**Test.** `TestListingsSucceedWithAnyVolumeOfDeferredPoints`.
