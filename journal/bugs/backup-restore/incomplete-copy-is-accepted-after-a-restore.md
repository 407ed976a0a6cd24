# Nodes accepted an incomplete copy at their first start after a restore

**Found by** an independent tester (a model), who stopped the nodes, restored the config store, and started them on an incomplete copy at a new URL.
26 of 64 streams were unreadable, and after one flush the nodes refused the original.

**Cause.** The [recorded locations](interrupted-store-copy-is-accepted.md) belong to one generation, and without any, no location counted as new.

**Fix.** A restore that has found every root records its own location for the new generation.

**Limit.** A restore that accepts the loss of a root records none, because nodes must then start without it, however they spell the URL.

**Tests.** `TestInterruptedCopyIsRefusedAtTheFirstStartAfterARestore`, `TestInterruptedCopyIsRefusedAfterAnAcceptedLossOfNoRoot`.
