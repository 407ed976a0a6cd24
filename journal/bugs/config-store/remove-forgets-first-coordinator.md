# After a promotion, remove did not know the coordinator that had created the config store

**Found by** an independent model tester. The command printed `no coordinator has the --name "c0"`, and that coordinator became a voter again when it returned.

**Cause.** Only a join wrote the key with a member's address, and the promotion had removed the member's entry.

**Fix.** Each starting member writes the keys that are missing, unless it is the only member, which may still move.

**Test.** `TestRemoveKnowsTheCreatorAfterAPromotion`.
