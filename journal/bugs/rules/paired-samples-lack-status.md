# An alarm on a derived stream ignored the samples that a tolerance had paired

**Found by** an independent model tester.

**Symptom.** 0 of 10 events of an angle difference were reported.

**Cause.** The alarm searched the status words of the upstream inputs with its own tolerance, which is 0.

**Fix.** Each status stream has the sum of the tolerances on its path, and the nearest word within it counts.

**Test.** `TestOutputs/paired`.
