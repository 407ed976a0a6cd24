# An object store that was slow for all nodes got them sealed

**Found by** an independent tester (a model), in a check of the [fix for nodes without an object store](owner-without-object-store.md). No release has the bug.

| Fault, for 100 s on five nodes | 8e01133 | With that fix | Now |
| --- | --- | --- | --- |
| Every upload runs at 1 MiB/s, and one stream receives 3.5 million points | No seal | 4 and 5 seals; the replay did not end | No seal |
| Every request takes 3 to 8 s | No seal | 2 and 3 seals | No seal |

The opposite happened too. While each upload took 8 s, one of three nodes got status 403, and in one of two runs kept its ranges for all 150 s.

**Cause.** A request of over 5 s counted as a failure, and one success of any peer as a proof against the node. A small flush thus convicted the node with a large one,
and then each successor. A probe was canceled after 5 s, so a late response never ended the failure. Each stall of the peers also restarted the timer of a node that really failed.

**Fix.** A probe counts as failing when it is late, but runs for up to 12 s. A stall whose probes pass, and any failure while half of the working nodes have
just failed too, takes 1 minute to seal a node. Stalls of the peers do not restart that minute.
Blaming only the store in those cases was rejected, because a node without access would then keep its ranges for as long as the store is slow.

**Cost.** A node for which only large uploads hang, or that loses access to a slow store, keeps its ranges for 1 minute after the proof instead of 10 s.
The node with status 403 lost them after 85 and 88 s, against 30 s with 8e01133.
`NodeStatus` has a new field, whose absence selects the earlier rule.

**Tests.** `TestSlowUploadIsNoFaultOfANodeWhoseProbesPass`, `TestProbesThatFailOnAllNodesInTurnSealNone`,
`TestNodeWithoutAccessIsSealedAlthoughEachFlushOfItsPeersStalls`, `TestLateResponseOfTheObjectStoreEndsTheFailureOfItsProbe`.
