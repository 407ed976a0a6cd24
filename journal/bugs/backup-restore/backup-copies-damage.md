# A backup replaced an intact copy by a damaged one

- **Found by** reading the code, and shown on real processes by an independent tester (a model).
- **Symptom.** One bit flipped in a rewritten leaf. `backup-data` succeeded and deleted the previous leaf, so its points were readable nowhere.
- **Cause.** A checksum is in the pointer to a blob, and a backup copied whole objects without following the pointers to leaves.
- **Fix.** Before it saves its checkpoint, a backup reads each newly reachable blob of the trees from the destination. It copies a damaged object once more, because a failed
  backup leaves its objects, and the source may have been repaired. If the damage remains, it fails with `data_loss`. A check of the source was rejected,
  because it would miss damage in transit and in an object that the destination already has.
- **Tests.** `TestBackupOfADamagedLeafFailsUntilItIsRepaired`, `TestCheckOfADifferenceFindsTheDamageThatOnlyTheNewRootHas`.
- **Cost.** The new data is also read once from the destination, with up to one request for each stream and flush. The time was not measured.
  Damage in new data stops the backups until it is repaired.
- **Limit.** Damage in what only an undo needs [stops no backup](backup-keeps-repaired-undo-damage.md).
