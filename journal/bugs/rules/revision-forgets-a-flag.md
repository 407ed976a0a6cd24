# A revision erased the flag after the last sample

**Found by** an independent model tester.

**Symptom.** Two short violations with a flag and a silence between them raised an alarm with `for`, which was never withdrawn.

**Cause.** The state had only the time of the latest flag. A revision replaced it without having read that far, a later flag of another device hid it, and a deleted flag stayed.

**Fix.** The state has no flag. A live job that continues a violation across a time that it has not read is repeated from the last sample.

**Cost.** While a violation waits for `for`, each sample of a stream with a period of over 1 s needs a query, and counts 100 ms later.

**Test.** `TestFlagBeforeASilenceRestartsTheDelayUnlessItIsDeleted`.
