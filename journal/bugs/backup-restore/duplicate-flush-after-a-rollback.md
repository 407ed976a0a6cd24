# A repeated transaction could commit a flush whose objects were collected

**Found by** reading the code. A test of the collector then showed it.

**Symptom.** A node commits two flushes, of which the second replaces the objects of the first. No checkpoint has either. etcd is rolled back past both, and the node does not notice.
The collector deletes the objects of the first flush. A proxy then repeats its transaction, so the range gets a root without objects, and the replicas free the records.

**Cause.** A node reported a flush as settled once its transaction was answered. That is final only if the config store cannot return to an earlier state.

**Fix.** A flush is settled once a checkpoint has it. The chain then refuses every history without it. The end of the journal still settles all of its flushes.

**Test.** `TestDuplicateOfARolledBackFlushFindsItsObjects`.

**Cost.** The garbage of a flush waits for the node's next checkpoint: up to 10 s with 65,536 ranges.

**Not fixable.** A node of 0.4.0 deletes objects by the config store alone while it has the oldest journal. No later release can stop that program.
