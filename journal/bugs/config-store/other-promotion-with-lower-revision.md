# A node kept running beside a second promotion that had a lower revision

**Found by** a failed run of `TestSitesThatWereBothPromotedAreNotMerged`. One node ignored the three endpoints of the other side, instead of exiting. Its replicas had exited, so it served nothing.

**Cause.** A poll stopped at the lower revision, and never compared the promotions. Three diverged endpoints of six are no majority.

**Fix.** The decision whether the config store was replaced reads the history of every diverged endpoint, and compares the promotions there.

**Test.** `TestServerStopsAtAnotherPromotionWithALowerRevision`.
