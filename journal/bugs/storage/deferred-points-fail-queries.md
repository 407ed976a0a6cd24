# Queries failed on over 64 MiB of deferred writes

**Found by** an independent tester (a model). Until the repair of a damaged range, all queries of a stream with that many deferred writes failed.

**Cause.** A query loaded all of them at once, and so needed a limit.

**Fix.** Above the limit, it reads them in sections of time, as it does inherited journal records.

**Cost.** The first such query reads each deferred blob of the stream, one at a time. It was not timed.

**Test.** `TestListingsSucceedWithAnyVolumeOfDeferredPoints`.
