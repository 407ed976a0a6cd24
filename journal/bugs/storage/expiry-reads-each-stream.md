# The retention and its statistics sent requests for each stream

- **Found by:** a model, in a run with 800,000 streams (known issue S64).
- **Symptom:** the expiry sent over one request for each stream, and 15% of the data remained after 9 minutes. Windows of the kept statistics sent two for each.
- **Cause:** four places read one tree after another: the choice of a step's interval, the edges of the rollups in its commit, the top of the rollups in a compaction of the expired objects, and the query.
  The earlier guess, an eviction from the cache between the plan and the commit, was wrong. A count of the requests by their call stacks showed the four.
- **Fix:** each reads one level of all its trees at a time.
- **Test:** `TestExpiryAndWindowsOfRollupsShareRequestsAmongStreams`, with 256 streams and a cold cache:

| Requests | Before | After |
| --- | --- | --- |
| Plan | 266 to 286 | 11 to 31 |
| Commit that extends the rollups, or expires some | 513 to 525 | 9 to 18 |
| Compaction | 258 | 6 |
| Windows | 513 | 3 |

One node with 200,000 streams, 64 ranges and a directory as its store was restarted before each step. Each figure is one run, on four cores that other tests shared, so the times prove little.

| Step, with its dry run and its garbage collection | Before | After |
| --- | --- | --- |
| The first expiry of 20 points of each stream | 210,742 requests, 126 s | 30,462 requests, 84 s |
| The second | 829,402 requests, 147 s | 42,540 requests, 100 s |
| Windows of 2,000 streams | 8,150 requests | 310 requests |

The run with 800,000 streams on SeaweedFS was not repeated.

- **Cost:** windows read the rollups of a period even for a client of release 0.4.0, which does not use them.
