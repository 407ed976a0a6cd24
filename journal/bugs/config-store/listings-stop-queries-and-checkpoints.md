# Listings of the whole state stopped queries and checkpoints

**Found by** an independent model tester.

**How it showed.** With 65,536 ranges and one missing object, 100 clients got about 160 results in 45 s instead of 8,898, and nodes were sealed. With 20 Mbit/s from the coordinators to a node, no checkpoint succeeded.

**Cause.** Each read of a missing object listed the config store, to see whether the node was fenced. A listing ended after 10 s, before its timeout and its hedge delay had grown, and its hedges and concurrent callers shared the link.

**Fix.** The check reads the key of the node's journal. Concurrent callers share a listing, which continues while etcd answers small reads, and the next one keeps its hedge delay. A slow listing no longer counts as a blocked request.
[The decision](../../decisions/checkpoint-cost.md) lists the other listings that were removed.

**Tests.** `TestMissingObjectReadsEachHeldJournalOnce`, `reads_test.go` in `internal/control/configstore`, and `TestStartOfALargeClusterReadsRangesOnlyIfTheVersionsDisagree`.

With the fix, the first case had 8,908 replies and no seal, and in the second the flush was freed after 26 s (one run each).

**Cost.** After slow listings, the next one leaves a silent member only after up to 16 s instead of 1 s.
