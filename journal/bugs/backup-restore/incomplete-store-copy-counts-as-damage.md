# Nodes accept three kinds of incomplete copies of the object store (open)

**Found by** a developer (a model), as the limits of [a fix](interrupted-store-copy-is-accepted.md). An independent tester (a model) showed the first two on real processes.

**Symptom.** A node becomes ready on the copy, and queries of the missing points fail with `data_loss`.

| Copy | Cause | Expected failure |
| --- | --- | --- |
| It has the newest checkpoint, and replaces the store at the same URL | Neither its objects nor its location differ from those of a damaged store, whose repair needs a running node | `TestIncompleteCopyAtTheSameURLIsRefused` |
| It lacks only objects below the roots | `checkMovedStore` reads only the objects to which a root points | `TestCopyWithoutAnObjectBelowTheRootsIsRefused` |
| It is first used after an upgrade, or after a restore that accepted the loss of a root | No location is recorded, so none counts as new | `TestIncompleteCopyIsRefusedWithoutARecordedLocation` |

**Fixes that were considered, and not built.** The first and the third need a repair that works without a node. For the second, `PresenceCheck.CheckChanges` without a base finds the missing object,
as the test shows. But it reads every inner node of every tree, and all nodes would wait for that.
