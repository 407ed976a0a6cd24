# Two coordinators that swap their addresses at once stop the config store

**Found by** an independent tester (a model), on real processes. Moving one coordinator at a time works.

**Cause.** Without a quorum, a member resumes from its disk, although the membership has another peer URL for it.

**If the third keeps running (fixed).** One of the two resumes, and the other joins. A join removes the member with its name and the one at its URL, which was done in the order of their IDs.
If the resumed one came first, the quorum then needed the discarded disk. That happened in 2 of 6 runs. A join now removes its own entry first, and 20 of 20 runs recovered.
Tests: `TestJoinRemovesItsOwnEntryBeforeAnotherVoterAtItsAddress` and `TestJoinAfterAnAddressSwapRemovesTheResumedVoterLast`. After a swap back, the removed member can exit with `has replaced this one`, and needs the file `reclaim-name`.

**If all three stop (open).** If the two have the newest logs, both resume, and each has its own address for the other. They elect no leader: 2 of 2 runs.
`TestMembersWithSwappedAddressesDoNotBothResume` is an expected failure. Resuming the third instead breaks the [order of the logs](../../decisions/coordinator-rejoin.md).
A fix must override the stored peer URLs until a quorum can change them, and was not built.

**If two stop and move to new addresses (open).** Both resume, and the membership keeps their former URLs. They reach the third, but not each other, so one is not ready while the other leads.
`TestTwoMembersThatMoveAtOnceBecomeReady` is an expected failure. No fix was built: a resumed member would have to update its URL through the third, and also the keys that tell a move from a replacement.

**If one resumes at the former address of the other, on a busy core (open).** The other was not ready after 30 s in 3 of 6 runs, because the requests of its join timed out.
The running two send its messages to that address, and etcd reconnects after each rejection. Without certificates, the TLS handshakes raise their CPU time 7 times, and 5 times with 8e01133.
A prototype that delays each rejection by 0.5 s was ready within 9 s in 5 of 5 runs. It is not included, because it changes the peer server of every coordinator, and has had no fault tests.

The open cases ended when peer addresses [became immutable](../../decisions/six-members.md#peer-addresses).
