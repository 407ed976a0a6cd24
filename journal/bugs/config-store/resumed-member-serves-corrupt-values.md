# A coordinator could resume from a database with corrupt values

**Found by** a model that read the code. It was not shown on real processes.

**Symptom.** After an outage of the quorum, members resume from their own disks. A changed byte in a value passed their check, so such a member would serve it, and could copy it to the others.

**Cause.** etcd has checksums for its log, but none for the values in its database.

**Fix.** Every 2 s in which the revision has changed, a member stores that revision and a checksum of all its keys, in `member/content-checksum`. Before it resumes, it computes
the same sum from its database. A difference makes the disk count as damaged, so the member rejoins the others. A checksum inside each value was rejected, because it changes
every record and every comparison of values. etcd's own check at the start compares two members, and cannot tell which is wrong.

The sum omits the writes of the last 2 s. Each of those values must instead occur in a put of the log, which has checksums. That check is skipped unless the log
has every entry from the sum up to the database's last one, because a false alarm could discard the newest disk.

**Limits.** The last 2 s are unchecked if etcd took or received a snapshot in them. Damage that the running member reads back is [a separate bug](running-member-keeps-corrupt-value.md).
A key that was once lost in a test is a separate matter, whose probable cause is in [coordinator-rejoin.md](../../decisions/coordinator-rejoin.md).
An attempt to lose it again failed: with four clusters on three processors, `TestCommittedWriteSurvivesRestartOfAllCoordinatorsWithOneDiskFault` passed 11 of 11 runs.

**Cost.** One local read of all keys every 2 s on each coordinator. Earlier releases ignore the file, which stays valid or is skipped after they have run.

**Test.** `TestDiskWithAnAlteredValueIsDamaged`, `TestAlteredValueThatNoChecksumCoversYetIsDetected`.
