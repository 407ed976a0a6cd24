# A repair that gave up the names of a range sent no event

**Found by** an independent tester (a model), with random damage and a comparison of mirrors with the cluster.

**Symptom.** `verify --drop-damaged` gave up a leaf and the metadata list. A subscriber by prefix or tag got no deletion and no error, and kept the lost points.
One that was behind also missed earlier writes.

**Cause.** Without their names, the streams no longer matched the filter.

**Fix.** That repair expires the cursors.

**Test.** `TestDroppedMetadataListExpiresTheCursors`.

**Cost.** The cursors of subscriptions by name or ID expire too.
