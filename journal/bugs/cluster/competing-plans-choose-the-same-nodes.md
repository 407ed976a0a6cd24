# Competing plans chose the same nodes

**Found by** reading the logs of a start of 256 nodes. Four coordinators made plans of 797 to 52,247 ranges within 2.2 s.

**Cause.** Each coordinator plans as soon as it has finished some seals, and those differ. Only one transfer of a range commits, but a transfer does not conflict with
others to the same node, so all plans fill the lightest nodes. A plan for a few journals also spread each over several of the many empty nodes, and clients must then divide their buffered writes.

**Fix.** If at least two nodes have a new journal without ranges, the ranges of their earlier journals return to them, up to twice an equal share. That does not depend on the order of the seals.
For 250 ms, other ranges avoid the nodes that still await their own, unless no other node is available. No plan waits.

**Test.** `TestConcurrentPlansAfterARestartGiveEachNodeItsFormerRanges` has the sizes of those plans. It was not measured on separate machines.

| | Most ranges of a node | Pairs of a former owner and a successor |
| --- | --- | --- |
| Before | 499 | 1,091 |
| After | 256 | 256 |

**Cost.** The nodes of a host that return before their seals end replay their own journals. The ranges of a node that is not yet eligible are spread as before.

## Still open: the loss of a site

No node returns there. With the sizes of five plans from a real loss, a survivor receives 85 to 610 ranges instead of 256, until the rebalancing: `TestKnownIssueConcurrentPlansOverloadSomeSurvivors`.
Two ways were considered, and neither was built:

- If only the leader planned large takeovers, each would wait for a timeout whenever the lost site has the leader.
- Each coordinator could plan for all failing journals, and commit only the sealed ones. But their measured rates differ, and so would their order of the survivors.

The repeated plans took 5 to 6% of a coordinator's CPU time. Whether they delay etcd is unknown.
