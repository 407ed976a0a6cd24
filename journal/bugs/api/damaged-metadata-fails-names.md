# A damaged metadata list failed queries and deletions by name

**Found by** an independent tester (a model), in the unreleased fix of [names](stream-names.md). They failed with `data_loss`.

**Cause.** The gateway read the metadata only to learn whether the name's derived ID exists.

**Fix.** If the metadata is damaged, a point at that ID proves the same. A name without points still fails, because the damaged list can hold it.

**Test.** `TestRequestsByNameNeedNoIntactMetadataList`.
