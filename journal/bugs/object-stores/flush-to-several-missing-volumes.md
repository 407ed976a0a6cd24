# A flush to several servers without their volumes was lost

- **Found by:** an independent model tester, in the [first fix](flush-to-a-missing-volume.md).
- **Symptom:** both of two stores restarted with empty buckets. Flushes committed, the volumes returned, and a checkpoint released the records. All 16 streams failed with `data_loss`.
- **Cause:** the check before a commit omitted each store that could leave, which held for both. It also assumed that a checkpoint sees the empty volume, so one of two stores whose volume returned earlier stayed synchronized without the objects.
- **Fix:** the check covers each store that has received the uploads, a joining one too. A missing object counts as a failed upload. The objects of a partial snapshot share one check, as those of a flush do.
- **Same kind:** a checkpoint in transit gave the empty volume of an only store a head, after which further checkpoints succeeded there. A head without its predecessor now needs the location object, as no head does.
  The tester's other case, a new journal that stored the location object on the empty volume, has [its own fix](lost-membership-stops-checkpoints.md).
- **Tests:** `TestUploadBatchFailsIfAnyOfSeveralStoresLackedItsVolume`, `TestUploadSucceedsOnceTheStoreWithoutItsVolumeHasLeft`, `TestCheckpointInTransitDoesNotHideTheMissingVolumeOfTheOnlyStore`.
- **Cost:** with several stores too, two round trips to the slowest one for each commit, and a read of one byte for each object in each store.
