# A coordinator could not move if another resumed at its former address

**Found by** an independent tester (a model), on real processes. Release 8e01133 does not have the bug.

**Symptom.** Two of three coordinators stopped. One took the other's peer address, and the other got a new one. The second then exited at every start with `is running; disable one of the two`.

**Cause.** Without a quorum, the first resumes from its disk. Its membership still lists the second at that address, so the second mistook the answer for that of a coordinator with its own name.

**Fix.** An answer does not count if `--peers` has its address under another name. A replaced coordinator is still refused.

**Test.** `TestMemberMovesAlthoughAnotherHasResumedAtItsFormerAddress`.

**Open, also in 8e01133.** The membership keeps the [outdated address](coordinators-swap-addresses.md) of a moved coordinator that resumes.
If that one is the leader, the other moved one does not become ready. A restart of the leader ended that in each run.
