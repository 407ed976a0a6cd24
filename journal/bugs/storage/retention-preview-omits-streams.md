# `retention remove` predicted no deletion, and deleted the streams without names

**Found by** an independent model tester. The command printed 0 points, needed no `--yes`, and 100 of 100 points expired.

**Cause.** The preview selected streams by the changed prefix, with its own comparison. A stream without a name gets a rule when the last prefix is removed.

**Fix.** The preview calls the function of the expiry with the rules before and after the change, and covers each stream whose rule differs.

**Test.** `TestChangesOfRetention/RemovalPredictsUnnamedStreams`.
