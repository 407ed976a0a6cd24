# The lookup of status streams made partial snapshots fail

**Found by** an independent tester (a model), in the unreleased fix of [omitted status streams](../history/partial-snapshot-omitted-status.md).

**Symptom.** While another client deleted matching streams, 10 of 10 creations by tag failed with `not_found`.
Two live streams with the name of one status stream made creations fail with `invalid`, and also analyses of an earlier partial snapshot.

**Cause.** The client replaces a filter by a list, each of whose streams had to exist. It also looked up names as a query does, which refuses a duplicate.

**Fix.** The request says that its list stands for a filter. A snapshot holds every stream of a duplicate name, and the lookup for the warning accepts one.

**Tests.** `TestPartialSnapshotSelection/DeletedMatch` and `/DuplicateStatusName`.
