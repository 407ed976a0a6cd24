# A flush to a server without its volume was lost

- **Found by:** a model, while it fixed the checkpoints of an emptied store.
- **Symptom:** the only store was empty for a few seconds. A flush that needed no old object committed meanwhile. When the volume returned, that root pointed to nothing, and the next checkpoint released its records.
- **Cause:** only a failed read made a flush check its store.
- **Fix:** each upload of a tree to the last synchronized store is followed by a read of its membership, or of its location object. A store that can leave needs none, because the next checkpoint excludes it.
- **Failed first:** in the first 10 s of a generation, no checkpointed revision exists, so the empty store received a head and then passed. A cluster with owners now always requires a head.
- **Tests:** `TestLastSynchronizedStoreReceivesNoCheckpointAfterItWasEmptiedOrReverted`, `TestEmptiedStoreReceivesNoCheckpointBeforeTheFirstCheckpointedRevision`.
- **Cost:** one read of one byte after each object, and so one round trip for a flush.
