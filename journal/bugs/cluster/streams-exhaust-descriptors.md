# The write streams of clients could take all descriptors of a node

**Found by** a reviewer (a model), by reading, after [long runs](../../decisions/replica-bounds.md) had exhausted the descriptors of replicas.

**Symptom.** With a limit of 512 descriptors and 520 write streams, a node accepted no connection, so its health check and a requested flush timed out.

**Cause.** The limit on connections stopped counting one when it became a framed stream or a tunnel. A tunnel without TLS also held the pipes of two splices.

**Fix.** Those of clients get three quarters of the descriptors, and HTTP connections yield to them down to an eighth. The same node now accepts 383 streams, and flushes.

**A regression.** An independent tester (a model) found that the limit also refused the `Writer`s of the nodes' HTTP API, so 400 other producers made HTTP writes fail.
Those streams now have a header, which earlier releases ignore, and get a further sixteenth of the descriptors, to which HTTP connections yield too.
Each deletion has its own streams, so many at once still exceed that share: with 512 descriptors and 400 producers, 6 at once succeeded, and over half of 24 at once timed out or failed.

**Cost.** A producer beyond that limit retries until another disconnects. Its error names the limit. Tunnels copy through a buffer.

**Tests.** `TestNodeAnswersWhileClientsOpenMoreStreamsThanItHasDescriptors`, `TestStreamsDisplaceHTTPConnectionsDownToAnEighthOfTheDescriptors`,
`TestHTTPWritesSucceedWhileClientsHoldAllOfTheirDescriptors`, `TestGatewaysGetAFurtherSixteenthOfTheDescriptors`.

**Open.** Each HTTP deletion has its own `Writer`, so concurrent ones can exceed that sixteenth. An independent tester (a model) sent 72, 24 at a time, to three nodes with 512 descriptors and 400 other producers.
In two runs, 3 and 4 lost their connections, and 0 and 23 had no reply after 30 s. `TestKnownIssueDeletionsAtDescriptorLimit` is an expected failure.
An attempt queued the deletions beyond each node's part of the sixteenth. None then timed out, but 1 and 4 of 234 still lost their connections, and a run with TLS on busy processors refused 15 of 72. It was dropped.

Shared writers were considered next, and not built, because they cannot pass that test either: its 384 streams and 128 requests are all 512 descriptors, and the node keeps an eighth for itself.
Some requests must therefore wait in the accept queue, and so would the health checks and the writers behind them, which the limiter exists to admit.
