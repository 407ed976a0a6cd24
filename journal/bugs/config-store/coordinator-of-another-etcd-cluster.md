# One coordinator disk from before a restore blocked the quorum

**Found by** an independent tester (a model).

**Symptom.** All coordinators restarted after a restore, one with a copy of its earlier disk. The config store stayed unavailable, although two intact members ran.

**Cause.** A starting member ranked disks, and counted running voters, without etcd's cluster ID. The old disk had the highest term, so it and one current member
resumed, each in its own cluster. By the same mistake, a member took a foreign store of one voter for a quorum, and could discard its intact disk to join it.

**Fix.** Each member reports its etcd cluster ID. One whose cluster does not have more members than every other counts as a damaged disk. It costs nothing.
A waiting member of an earlier release reports no ID, and is ranked as before.

**Test.** `TestMemberOfAnotherEtcdClusterCountsAsADamagedDisk`.
