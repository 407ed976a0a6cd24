# Points expired without their unflagged statistics after any earlier rule

**Found by** an independent model tester. After `retention 30d` and a rule with statistics, or after an import into a period that had expired, default `windows` failed for good.

**Cause.** A step discarded all flags if the status stream had ever expired after the start of the step, although the words that it had read were there.

**Fix.** The flags are kept. Their span already says which rollups had words. Rollups that were stored without flags still fail with `status words have changed`.

**Test.** `TestChangesOfRetention/FlagsAfterAnEarlierRule`.
