# A marker that was damaged in one store suspended the collector

- **Found by:** an independent model tester.
- **Symptom:** after one bit of `clusters/CLUSTER_ID` changed in the nearest store, nothing was collected until an operator deleted it.
- **Cause:** the read had no check, so it did not continue in the other store. It also took its size from the damaged copy.
- **Fix:** it has the check and a fixed size. The same cycle replaces both copies.
- **Test:** `TestDamagedMarkerIsReplacedFromAnotherStore`. The script passes.
