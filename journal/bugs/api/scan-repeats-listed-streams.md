# One scan of listed streams took all memory of its node

- **Found by:** an independent model tester.
- **Symptom:** `POST /v1/scans` with 1,500 streams of one placement key and 72,000 partitions grew a node from 177 MiB to 6.1 GiB, also after its client had left.
  With 25,000 listed streams, one `path` had 1.4 MB, and its `GET` got 431.
- **Cause:** a range was divided only in time, so each partition's path repeated the whole list. The paths were outside the memory pools, had no limit, and their loop ignored the context.
- **Fix:** a long list is divided by streams too, so that all lists together have about 16 MiB and one has at most 512 KiB. The paths are reserved in the pool of queries,
  and are refused above 64 MiB, which also covers a long filter that each partition repeats. A stalled receiver of the plan is disconnected like that of a query.
- **Rejected:** only a limit, which would refuse 36 days of those streams at the default size. One list with references would change the reply, and a path would no longer be a complete query.
- **The same mistake elsewhere:** the other replies of the HTTP API that are built whole have one element for each stream or snapshot. The audit log got the same risk with its complete lists of streams, so its replies have 6 IDs for each entry.
- **Tests:** `TestPartitionsOfListedStreamsHaveBoundedLists`. The tester's two scripts pass.
- **Cost:** the streams of one key can be in several partitions for the same time, which then read the same objects.
