# Replaced and deleted points returned after a repair

- **Found by:** an independent model tester, in the manual.
- **Symptom:** `verify --drop-damaged` dropped a damaged blob of deferred writes. Queries then returned the values that it had replaced, and the points that it had deleted.
- **Cause:** the repair only removed the blob. The spans in the list covered its points, and protected only undos.
- **Fix:** a permanent deletion of the span takes the blob's position, and from format version 6, the list also has the intervals that a blob deletes. The salvage already saves all of that stream. That replaces the lists of earlier dropped spans, which are now only read.
- **Failed first:** one span for points and deletions. A deletion of an early interval then cost all points up to the live ones. It remains for the time before the finalization.
- **Test:** `TestRepairExposesNoPointThatADroppedMutationHadReplacedOrDeleted`. Two tests expected the old values, and now expect their absence.
- **Cost:** a repair gives up more: the older points within the span, and for a damaged list, all flushed points of the range. They are in the saved files.
- **Limit:** a list that release 0.5.0 wrote has no span for deletions. The saved files can have replaced points, because only the damaged blob said which those are, so nothing imports them by itself.
- **A bug of that fix,** which an independent model reviewer found by reading: the deletion also removed the rollups in its span, of which the salvage has no copy. It now omits the expired period of a stream with rollups, where a dropped mutation is therefore undone as before. `TestRepairOfDeferredWritesKeepsTheRollups` shows it.
