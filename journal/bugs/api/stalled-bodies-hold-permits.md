# Stalled bodies held permits, and outlived their token

- **Found by:** an independent tester (a model). The related cases were found by reading every endpoint.
- **Symptom:** 64 `PATCH /v1/streams` with incomplete bodies made a node refuse all HTTP deletions, also 65 s after the revocation of their token.
- **Cause:** the handler took its permit before it read the body. That read had no deadline, and a revocation only canceled a context.
  `POST /v1/subscribe` counted itself before its form had arrived, too. RPCs, refused requests and JSON replies had no deadline either.
  JSON bodies, the streams that they select and lists of deletions were in no pool, and 2 MiB were too few for 40,000 long names.
  An update of tags was copied for each stream without a limit: 65 KB for 100,000 streams.
- **Fix:** the guard gives every body 60 s, and interrupts the transfers of a revoked token. `bufferBody` reads a body into a pool before any permit.
  An update of tags reserves its size, and has a limit.
- **Tests:** `TestStalledTagUpdatesDoNotBlockADeletion`, `TestStalledFormsDoNotBlockASubscription`, `TestRevocationEndsStalledTransfers`,
  `TestBodiesAndRepliesHaveDeadlines`, `TestRequestsSucceedDuringAShortageOfMemory`.
- **Cost:** a further pool of 256 MiB. An update of tags above 128 MiB must be split.
- **Follow-up:** that limit first counted the memory of each change, and so refused ten short tags on 100,000 streams, as another tester (a model) showed.
  It now counts their text, and the gateway sends them in several calls. `memory_test.go` has both cases.
