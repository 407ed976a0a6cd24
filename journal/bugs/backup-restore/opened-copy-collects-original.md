# An opened copy deleted the original's objects

- **Found by** an independent tester (a model).
- **Symptom.** A cluster was opened from a copy of the object store, and its first node started with the original's `--object-store`.
  Its garbage collector deleted what the running original had flushed since the copy.
- **Cause.** The copy keeps the cluster ID, and any later generation succeeded any checkpoint.
- **Fix.** A restore stores its generation in the object store before a server can load it, in every release. A node now requires that entry.
  `restore --replace` had the same mistake: it reports a store without the generation as a problem, and refuses one that running nodes use even with `--accept-data-loss`.
  A new cluster ID for each opened copy was rejected, because it would not protect the copies that are already open.
- **Tests.** `TestClusterThatWasOpenedFromACopyRefusesTheOriginalStore`, `TestScenarioRestoreRefusesAnObjectStoreOfAnEarlierGeneration`,
  `TestOpenedCopyChangesNeitherTheStoreNorTheBackupOfTheOriginal`.
- **Cost.** None.

## The reverse case is not a loss

A node of the original accepts a current copy if no other node runs. That is the documented move to another store, and no evidence tells it from a mistake.
Its flushes stay in the copy, and every node on the old store then exits (`TestOriginalStoreIsRefusedAfterAFlushToItsCopy`). That error used to
advise a restore with data loss "if the original is lost". It now says to use the store that the nodes used last.
