# A repair gave up kept statistics without saving them

- **Found by:** a model, from reading the code.
- **Symptom:** `verify --drop-damaged` saved the intact points below a damaged catalog or node, but not the statistics of expired points. The garbage collector then deleted their only copy.
- **Cause:** the search in an extent recognized only the leaves of points.
- **Fix:** it also recognizes those of rollups, and saves five statistics as series.
- **Test:** `TestSavePoints/statistics_of_expired_points`.
- **Cost:** a second scan of each saved extent.
- **[Saved only later](repair-omits-unindexed-leaves.md):** the statistics without flagged samples, the circular means, and the leaves of an object without any intact index. Nothing then names their streams, and that object is never collected.
