# A restart of all coordinators during the change from 3 to 5 was a deadlock

**Found by** an independent tester (a model).

**Symptom.** Two new coordinators had joined, and the old three still had three `--peers`. After a restart of all five, two resumed and three waited, so no takeover completed.

**Cause.** An old member counted an unlisted voter only while that ran. It ranked three disks and took 2 for the majority, so the third waited for an election that needed 3.
The new members ranked five disks, and waited for that third.

**Fix.** A waiting member reports the voters in its database. Every voter that the newest disk or a running voter lists is ranked, and must answer. Older disks
are not consulted, because they can list members that no longer exist.

The same lists give the address of a replaced member. An old disk alone cannot override `--peers`, and the former disk is no answer for its successor:
otherwise a member with an old disk could resume while the only current one is down.

**Tests.** `TestAllMembersRestartBeforeTheirPeersListTheAddedOnes`, `TestMembershipOverridesOutdatedPeers`.
