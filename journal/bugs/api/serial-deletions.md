# `phasordb delete` waited for each stream

**Found by** an independent model tester.

**Symptom.** An interval of 20,000 streams took 75 s to delete, and left 20,500 objects in the audit log.

**Cause.** The command sent each deletion only after the acknowledgement of the previous one, and each needs a durable audit entry.

**Fix.** It sends 256 at a time, and prints each that is acknowledged, also after a failure.

**Test.** `TestClientCommands/DeletionsOfManyStreamsShareAuditObjects`.
