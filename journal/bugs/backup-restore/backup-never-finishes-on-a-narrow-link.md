# A data backup made almost no progress over a narrow link

**Found by** an independent tester (a model), with six nodes and a destination behind 25 Mbit/s. After 400 s, 1,191 MiB were sent, and at most 24 of 445 MiB stored.

**Cause.** An S3 request had 42 s plus 1 s per MiB, whatever its progress. The uploads of all nodes shared the link, timed out together, and began again.
With only the uploads fixed and both directions limited, the backup was still unfinished after 400 s: it reads its copies back with many concurrent, hedged requests.

**Fix.** The timeout of those uploads and reads counts from their last progress. The reads are not hedged, and a node's call has at most 64 at once.
Flushes and queries keep their limits. With 25 Mbit/s in each direction, the backup took 257 s and sent 465 MiB.

**Test.** `TestSlowTransferTimesOutOnlyWithoutProgress`.
