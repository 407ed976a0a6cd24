# A changed tag `quantity` did not compute a derived stream again

**Found by** an independent model tester, as a lead from reading the code.

**Cause.** For a stream without a unit, that tag decides whether `scale` applies. The fingerprint of a rule omitted it.

**Fix.** The fingerprint has it for such inputs. Including it for all would compute every derived stream of a collector's channels again after the upgrade.

**Test.** `TestTagQuantityOfAScaledInputChangesTheFingerprint`. The case was not run on a cluster.
