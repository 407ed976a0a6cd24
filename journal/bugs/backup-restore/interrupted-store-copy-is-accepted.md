# Nodes accepted an interrupted copy of the object store

**Found by** an independent tester (a model), whose copy in name order ended after `checkpoints/`. The nodes ran on it, queries failed with `data_loss`,
and after one flush the nodes refused the original.

**Cause.** A missing root that the store's own checkpoint names counted as damage. After a clean stop, the checkpoint names every root.

**Fix.** Such a copy and a damaged original can have the same objects, so only the location tells them apart. Confirmed nodes record a digest of their URL
in the registry. At a new location, the first node requires every root. A marker object that sorts last was rejected: it detects only copies in name order.

**Limits.** A copy at the same URL still counts as damaged, and objects below the roots are not checked. A store with a lost root must be repaired before a move,
or opened with `restore --replace --accept-data-loss`.

**Tests.** `TestMissingRootIsAcceptedOnlyAtTheLocationThatTheClusterUses`, `TestInterruptedCopyWithTheNewestCheckpointIsRefused`.
