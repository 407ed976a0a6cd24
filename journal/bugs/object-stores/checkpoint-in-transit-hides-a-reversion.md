# A checkpoint in transit hid the reversion of a store

- **Found by:** an independent model tester, in the documents. The test of joins then reproduced it.
- **Symptom:** a store that returned to an old state between a writer's listing and its put had a current head, and stayed synchronized without its newer objects.
- **Cause:** nothing related a link to the store in which its predecessor had been listed.
- **Fix:** from format version 6, pruning keeps one object of the previous link. A head without it is detached: its store fails every check, the next join trusts none of it, and a restore omits it.
  The writer lists again after its put, so that checkpoint releases nothing.
- **Failed first:** `TestNodesStartOnADamagedHead` deletes all copies of links, after which the only store never received a checkpoint again. The last store therefore counts as reverted only if it also has an older link.
- **Rejected:** a marker that the oldest node keeps replacing, as during a join. It would be forgotten with that node.
- **Tests:** `TestCheckpointInTransitDoesNotHideAReversion`, `TestLinkInTransitIsDetachedInARevertedStore`.
- **Cost:** the space of one more checkpoint in each store.
- **Limit:** a reversion to a time after the last checkpoint removes only uploads of flushes in progress. Every reply then equals that of a store which has lost those objects, so it is damage, which reads and `verify` repair from the other store.
