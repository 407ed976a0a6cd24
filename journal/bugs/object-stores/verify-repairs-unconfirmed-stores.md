# `verify` wrote to stores that its node had not confirmed

- **Found by:** an independent model reviewer, by reading.
- **Symptom:** a node with a mistyped bucket would have repaired objects into it.
- **Cause:** each writer waits for the store gate by convention, and the verification did not.
- **Fix:** the one function through which it repairs waits for the gate.
- **Not done:** a gate inside every write of a store. The probes, the first checkpoint and the tests of exclusions precede it, so they would each need an exception.
- **Test:** `TestVerificationRepairsNothingInUnconfirmedStores`.
