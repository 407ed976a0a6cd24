# One damaged byte of a catalog cost all points of its range

**Found by** an independent reviewer (a model), by reading. `verify --drop-damaged` gave up the intact leaves below a damaged catalog.

**Cause.** Only the catalog locates the trees. The indexes of objects do not say which leaves are overwritten or deleted, so a rebuilt tree could be wrong.

**Fix.** Catalogs and metadata lists are stored twice. Readers and the collector fall back to the second copy, `verify` checks both, and the repair rewrites them.

The second copy of a catalog is in an object of its own, so the loss of either object leaves the range its trees.

**Cost.** Format version 4, twice the bytes of those blobs, and one more object for each flush.

**Open.** The loss of both copies, or of the only one before `finalize`, still costs the range: `TestRepairOfBothCopiesOfACatalogKeepsTheIntactLeaves`. Like any lost node,
the right edges that share an object with the first copy cost the leaves below them. Nothing else records which leaves are current.

**Tests.** `TestRepairOfACatalogKeepsTheIntactLeaves`, `TestLossOfTheObjectOfACatalogCostsOnlyTheNodesInThatObject`.
