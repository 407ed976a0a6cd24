# A joining coordinator waited up to 19 s for each silent member

**Found by** the developers, with a site lost during a rejoin.

**Cause.** An etcd without a log asks the members in turn for the membership and for their versions, with fixed timeouts of 10 s and 9 s.

**Fix.** The answer to the addition of the learner already has both IDs that etcd needs. The member writes them into an empty log, and etcd then starts as after a crash during a join.
It learns the leader's address from the first Raft message, and the members from the log.

This replaces the check against [a removed ID](joining-coordinator-adopts-a-removed-id.md), whose retry had taken 6 s in a start of all servers. etcd itself refuses a [heartbeat for that ID](joining-coordinator-panics.md).

**Tests.** The expected failure of a join within 5 s passed, and is now `TestJoinSucceedsBesideASilentMember`, without the limit. `TestJoinSucceedsIfALaggingMemberListsARemovedID` requires that etcd asks no member.

**Cost.** etcd no longer compares its version with that of the cluster before it joins. It still checks the version of each Raft request.
