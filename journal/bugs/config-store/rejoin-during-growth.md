# An old coordinator could not rejoin during the change from 3 to 5

**Found by** an independent tester (a model).

**Symptom.** A coordinator that restarted with its three `--peers`, after two new ones had joined, waited without a limit, although four members had a quorum.

**Cause.** It took the size of the quorum from the membership of five, but counted voters only among its own `--peers`.

**Fix.** It also probes the voters that its running peers list, and counts those that run. That adds up to 0.5 s to a start with outdated `--peers`.
[A later fix](restart-during-coordinator-growth.md) also counts those that wait or are silent.

**Test.** `TestMemberJoinsThroughAQuorumThatItsPeersDoNotList`.
