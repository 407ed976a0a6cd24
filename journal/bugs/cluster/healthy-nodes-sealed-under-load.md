# Healthy nodes were sealed on hosts that pause, and after a takeover

**Found by** the developers, on separate machines that lost CPU time to other tenants.

**Symptom.** 28 of 256 nodes were sealed in the first minute. A coordinator sealed 22 nodes by itself, 9 s after its start. Two nodes of a healthy host were sealed for slow commits 3 s after the loss of a site, which stalled writes for 3.6 s.

| Cause | Fix | Test |
| --- | --- | --- |
| A host's own limit was twice its earlier pauses, whose lengths have a long tail | Six times, up to the unchanged maximum, which is the cost of a takeover | `TestFewHostsThatBeginToPauseInALargeClusterAreRarelySealed`: 7 of 24 hosts in their first 10 s, against 14 |
| A coordinator that starts knows no pauses, and any one suffices for a seal | Beside replicas that are 20 s older, it gives every host that maximum for 20 s | `TestRestartedCoordinatorLeavesShortSilencesToTheOthersUntilItKnowsThePauses` |
| A successor has more writes in flight than its peers while it drains a backlog. This is inferred: the run has no samples of those two nodes | Up to 900 ms more for 10 s, in proportion to the load | `TestBacklogOfReceivedRangesSealsNoNodeUnderHeavyLoad` |

**What remains.** The other 7 hosts had a long pause before two short ones. Reports cannot tell that from a loss. The kernel's count of stolen time could, on virtual machines only. That was not built.

**Cost.** None for up to 64 nodes in one site below 2 MiB/s each, where all three allowances are zero, and none for a silent host without pauses, unless all coordinators have just restarted.
The loss of a host with pauses of 60 ms is detected after 360 ms instead of 120, where a takeover costs that much.
