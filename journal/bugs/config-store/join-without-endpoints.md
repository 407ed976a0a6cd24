# A coordinator could not join through voters that its `--peers` lacked

**Found by** an independent tester (a model), in a check of [this fix](restart-during-coordinator-growth.md).

**Symptom.** Between the two steps from 3 to 5 coordinators, two original members crashed during their rejoins, and then the third. The two added members had a quorum,
but the other three never joined, so no takeover completed. A sole coordinator that restarted after two others had joined it did not return either.

**Cause.** The decision to join counted voters outside `--peers`, but the join looked up their client addresses by the peer address in `--peers`, and found none.

**Fix.** It also looks them up by name.

**Test.** `TestMemberRejoinsIfItsPeersListNoRunningVoter`.
