# One damaged byte of a catalog cost all points of its range

**Found by** an independent reviewer (a model), by reading. `verify --drop-damaged` gave up the intact leaves below a damaged catalog.

**Cause.** Only the catalog locates the trees. The indexes of objects do not say which leaves are overwritten or deleted, so a rebuilt tree could be wrong.

**Fix.** Catalogs and metadata lists are stored twice. Readers and the collector fall back to the second copy, `verify` checks both, and the repair rewrites them.

**Cost.** Format version 4, and twice the bytes of those blobs.

**Open.** Both copies share an object, so its loss still costs the range: `TestRepairOfBothCopiesOfACatalogKeepsTheIntactLeaves`. A copy in another object was not built.

**Test.** `TestRepairOfACatalogKeepsTheIntactLeaves`.
