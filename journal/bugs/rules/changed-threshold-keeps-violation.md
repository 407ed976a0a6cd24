# A changed alarm kept the start of its violation

**Found by** an independent model tester.

**Symptom.** After a reload with another threshold, an alarm with `for = "5s"` was raised by a violation of 1 s.

**Cause.** The saved state did not say to which condition it referred.

**Fix.** It has a hash of the expression, its streams and the threshold. Another hash ends the violation.

**Test.** `TestOutputs/threshold`.
