# Replaced and deleted data still returned after two kinds of repair

- **Found by:** a model, as the limits of [an earlier fix](repair-exposes-replaced-points.md) (known issue W38).
- **Symptom:** deleted points returned if the dropped blob was in a list of release 0.5.0. In a period with kept statistics, replaced late points and deleted windows returned.
- **Cause:** a list without deleted intervals looked like one of blobs that delete nothing. And the expired period was omitted as a whole, because an ordinary deletion removes its rollups too.
- **Fix:** from format version 6, each element states its deleted intervals, even none. Any other blob that has more than points counts as a deletion of all time, which replaces the wider span.
  In an expired period, the repair deletes the late points of the span from the tree itself, which keeps the rollups. It repeats the known deletions there, and covers the earlier deferred writes.
- **Tests:** `TestRepairExposesNoPointThatADeletionWithoutListedIntervalsHadDeleted`, `TestRepairExposesNothingThatADroppedMutationHadChangedInAnExpiredPeriod`.
- **Cost:** a damaged blob with a name, a tag or a deletion from before format version 6 costs all older points of its stream, which the saved files have. Two deferred writes to the same expired times cost their rollups.

## What no repair can know

If the list is damaged or from before format version 6, nothing says whether the blob deleted kept windows. Giving up all rollups on that suspicion would destroy years of statistics, which no import restores,
so they stay. The part `KnownIssueDeletionWithoutListedIntervals` shows it. The saved files have replaced points for the same reason, so nothing imports them by itself.
