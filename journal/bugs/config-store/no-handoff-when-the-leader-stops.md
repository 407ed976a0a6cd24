# A node that stopped together with the leading coordinator made no handoff

**Found by** an independent tester (a model), in a check of the [fix for handoffs](../cluster/handoff-ignores-exclusions.md). No release has the bug.

**Symptom.** A node got SIGTERM while the leader was terminated, killed or paused, as at the shutdown of their machine. In 6 of 6 stops it exited after 5 s
with its ranges, which then moved by takeover. 8e01133 handed them off in all 6.

**Cause.** Only the leader moved the ranges of a draining node. Its lease lasts 3 s, but etcd renews all leases at its own election, so no successor led within the node's 5 s.

**Fix.** Any coordinator requests the handoffs once no drain has ended for 3 s. All of them know the exclusions, and a node ignores a move of an earlier epoch.
Revoking the lease at a clean stop was rejected, because it does not cover a leader that is killed or paused. All 6 stops now hand off, in 2.2 to 3.3 s.

**Cost.** If a drain takes over 3 s, several coordinators request it.

**Test.** `TestFollowerDrainsWhileEtcdRenewsTheLeaseOfAStoppedLeader`.
