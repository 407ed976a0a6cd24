# The status called a failure harmless that was not

**Found by** an independent model tester, twice:

- One of two nodes was drained. The status said that service continues without a machine, and after that loss no range had an owner.
- A second object store was in the flags of some nodes, or of all before a finalization, and was empty. The status said that service continues without a site, and after that loss 16 of 16 streams were unreadable.

**Cause.** The tolerances counted every reachable node, and omitted the object stores until the state lists them.

**Fix.** They omit drained nodes, as does the advisory `single_node`. While the state lists no store, the status asks the nodes which ones they have and use. It counts only the one in use, and reports the others as `object_store_absent`.

**Cost.** One more request to each node for each status, in a cluster with sites that lists no store.

**Tests.** `TestDrainedNodeDoesNotCount`, `TestConfiguredStoreThatIsNotListedDoesNotCount`.
