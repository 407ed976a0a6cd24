# A flush to a server without its volume was lost

- **Found by:** a model, while it fixed the checkpoints of an emptied store.
- **Symptom:** the only store was empty for a few seconds. A flush that needed no old object committed meanwhile. When the volume returned, that root pointed to nothing, and the next checkpoint released its records.
- **Cause:** only a failed read made a flush check its store.
- **Fix:** before each commit, a flush reads the membership or the location object of the last synchronized store, and then looks up all its new objects at once. Any other upload of an immutable object does that by itself. It omitted a store that can leave, which [was wrong](flush-to-several-missing-volumes.md).
- **Failed first:** in the first 10 s of a generation, no checkpointed revision exists, so the empty store received a head and then passed. A cluster with owners now always requires a head.
- **First version:** one read after each upload. It added a round trip for each object, and passed if the volume returned between the two.
- **Tests:** `TestUploadBatchFailsIfAnObjectWentToAMissingVolume`, `TestLastSynchronizedStoreReceivesNoCheckpointAfterItWasEmptiedOrReverted`, `TestEmptiedStoreReceivesNoCheckpointBeforeTheFirstCheckpointedRevision`.
- **Cost:** while only one store is synchronized, two round trips for each commit, and a read of one byte for each object.
