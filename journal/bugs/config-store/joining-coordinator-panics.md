# A joining coordinator panicked with `tocommit(N) is out of range [lastIndex(0)]`

**Found by** an independent tester (a model), in random faults on real processes. One of five coordinators rejoins while the leader is paused, and that leader then continues.
The joining one panicked in 8 of 15 such rounds, 6 of 15 with 8e01133, and 0 of 15 with a paused follower. Each restart succeeded.

**Cause.** A joining etcd takes its ID from the first member that answers. The deposed leader listed the removed ID, and sent it a heartbeat with its former commit index.
The member did check its ID, but etcd had begun to serve its peers before.

**Fix.** The member owns its peer listener, as it already did with certificates, and serves it only after that check. In 45 rounds, it received the removed ID 31 times, and never panicked.
etcd still dials its Raft streams before the check, and has no setting against that. No such stream was seen to open before the member had stopped.

**Test.** `TestJoinSucceedsIfALaggingMemberListsARemovedID` now sends those heartbeats. It panicked in 4 of 6 runs without the fix.
