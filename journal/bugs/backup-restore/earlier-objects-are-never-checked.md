# Later backups did not notice a damaged earlier object

- **Found by:** an independent model tester, in the manual.
- **Symptom:** an object of an earlier backup was lost or damaged in the destination. Every later backup succeeded, and could not be restored as a whole.
- **Cause:** a backup read only what differed from the previous one.
- **Fix:** each backup lists both stores, and copies again what it needs and the destination lacks or has shorter. It also reads 1 GiB, or twice what it has copied, of randomly chosen objects, and compares their checksums.
  It overwrites only with an intact object, and fails if a live tree is damaged in both stores.
- **Rejected:** reading everything, which is two years of history each hour; a stored cursor, which is a new format and needs as long for a cycle.
- **Tests:** `TestBackupCopiesADamagedObjectOfAnEarlierOneAgain`, `TestBackupFailsIfAnEarlierObjectIsDamagedInBothStores`.
- **Cost:** one request for each 1,000 objects in each store, the index of each object that only the cluster has, and those reads.
- **Limit:** changed bytes in a destination of over 1 GiB are found only with the probability of the sample. Objects of release 0.4.0 have no checksum of their blobs.
