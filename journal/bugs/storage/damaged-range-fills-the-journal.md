# One damaged leaf stopped all writes of a journal group

**Found by** an independent tester (a model). One bit flipped in the newest leaf of a stream. Fewer than 250 later points of that stream then
held every journal segment, until all streams of the group got `journal_full`. After a change of owner, the range never finished its replay. The
deletion that `status` advised was ordered after that replay, so it repaired nothing, and removed intact unflushed points.

**Cause.** A flush left out a range for which it had to read damaged data, so the range's position never advanced.

**Fix.** Such a flush stores the mutations of the affected streams as blobs that the root lists, and commits. Readers prepend them to the unflushed
mutations, and later flushes apply them once the damage is restored or dropped. The status advises only those two repairs.

Not built: starting a new leaf beside the unreadable one. That needs no new format, but helps neither a late write nor a damaged catalog.
Dropping the damage automatically would give up data that a backup can still restore.

**Cost.** The list needs format version 4, so an upgraded cluster has the fix after `finalize`. Each flush of a damaged range does its work twice, and reads up
to 8 MiB of deferred blobs. Snapshots, backups and undos of the range fail until the repair, as before.

**Tests.** `TestStreamWithADamagedLeafStoresAndServesItsNewMutations`, `TestRandomMutationsSurviveAPeriodOfDamage`,
`TestDeferredMutationsAreAppliedInOrderOverSeveralFlushes`, and `TestDamagedRangeReleasesItsJournalAndFinishesItsReplay` on real processes.
