# Catalogs and metadata lists kept a single copy after `finalize`

**Found by** an independent tester (a model), as a lead. One damaged byte still cost the points of an idle range, or the names of a range without new streams.

**Cause.** Only a flush that replaced such a blob wrote its second copy.

**Fix.** Once in each flush interval, an owner rewrites those that have one copy.

**Cost.** One rewrite of each catalog and metadata list after `finalize`.

**Test.** `TestMaintenanceAddsTheSecondCopiesThatAnEarlierFormatLacks`.
