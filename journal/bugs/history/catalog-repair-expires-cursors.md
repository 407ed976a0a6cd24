# Giving up one catalog expired the cursors of other streams

**Found by** an independent tester (a model). After `verify --drop-damaged` on a range with only `other/a`, a subscriber of `site/` got `not_found`.

**Cause.** The history of changes is lost with the catalog, so the repair could not tell whether any cursor had missed a deletion.

**Fix.** The root has the stamp of the catalog's last change. A later cursor has missed nothing, so it stays valid, and receives a deletion of all points of the
range's streams that it selects. An earlier cursor must still expire: only the catalog knew which streams were deleted after it.

**Cost.** Format version 4, and about 11 bytes in each root.

**Test.** `TestDroppedCatalogExpiresOnlyTheCursorsThatPrecedeIt`.
