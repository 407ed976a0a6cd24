# Nodes accept two kinds of incomplete copies of the object store (open)

**Found by** a developer (a model), as the limits of [a fix](bug-interrupted-store-copy-is-accepted.md). An independent tester (a model) showed both on real processes.

**Symptom.** A node becomes ready on the copy, and queries of the missing points fail with `data_loss`.

| Copy | Cause | Expected failure |
| --- | --- | --- |
| It has the newest checkpoint, and replaces the store at the same URL | Neither its objects nor its location differ from those of a damaged store, whose repair needs a running node | `TestIncompleteCopyAtTheSameURLIsRefused` |
| It lacks only objects below the roots | `checkMovedStore` reads only the objects to which a root points | `TestCopyWithoutAnObjectBelowTheRootsIsRefused` |

**Fixes that were considered, and not built.** The first needs a repair that works without a node. For the second, `PresenceCheck.CheckChanges` without a base finds the missing object,
as the test shows. But it reads every inner node of every tree, and all nodes would wait for that.
