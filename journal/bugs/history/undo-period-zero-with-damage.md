# `deletions period 0` failed on a cluster with a damaged stream

**Found by** an independent tester (a model), before the release of deferred mutations. The command failed with `data_loss`, although the damaged stream had no deletion.

**Cause.** It required ranges without deferred mutations, as a snapshot does, before it removed any undo record.

**Fix.** It removes all records first, and fails only if a deletion is deferred, which a longer period could revive.

**Test.** `TestOnlyADeferredDeletionPreventsTheExpiryOfAllDeletions`, and `TestDamagedRangeReleasesItsJournalAndFinishesItsReplay` on real processes.
