# `dev --open-backup` failed at its second start

**Found by** an independent model tester.

**Symptom.** The command of the manual failed when it was repeated after Ctrl-C, and advised a flag that `dev` lacks.

**Cause.** Every start restored the config store.

**Fix.** `layout.json` records a completed restore. A directory that 0.5.0 has opened lacks that record, and still needs the flag to be omitted.

**Test.** The backup tests of `test/operationstest` start the opened copy twice.
