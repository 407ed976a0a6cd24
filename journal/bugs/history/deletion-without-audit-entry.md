# A deletion took effect without its audit entry

- **Found by** an independent tester (a model).
- **Symptom.** The object store refused writes for a few seconds. A deletion was acknowledged meanwhile, and its node was killed. The points stayed deleted, and the audit log never had the entry.
- **Cause.** An operation waited at most 3 s for its entry, and then proceeded with the entry only in memory.
- **Fix.** It is refused instead, before it is journaled. The refusal tells the producer to fail its deletions and updates of tags, and to send its other writes again, so those do not wait for the
  object store. Administrative calls had the same code, and are refused too.
- **Cost.** While a node cannot write to the object store, or one write takes over 3 s, it accepts no deletion, update of tags, undo, snapshot, backup or change of a setting.
- **Limit.** `attest` still proceeds with a queued entry. It unblocks a seal, and must work while no node can store anything.
- **Tests.** `TestDeletionWithoutAStoredEntryIsRefused`, `TestOnlyAnAttestationBeginsWithoutAStoredEntry`, `TestRefusedDeletionIsNotJournaledAndBlocksNoWrite` and `TestAuditRefusalFailsOnlyTheDeletions`.
