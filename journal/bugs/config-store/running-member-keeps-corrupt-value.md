# A running coordinator kept serving a value that its disk had altered

**Found by** a model that read the code, and listed as a limit of [the checksum](resumed-member-serves-corrupt-values.md). The altered value entered the next checksum, so no later start noticed it either.

**Cause.** Each checksum was computed from a new listing of the database, without a comparison.

**Fix.** The member keeps the hashes of its last listing. A key whose revision that listing covers must have the same hash. Otherwise the member stops its etcd and keeps the last checksum, so its disk counts as damaged, and it copies that of the others.
An idle member lists its keys every 30 s.

**Still open.** The member serves the value until that check. A value that is altered before its first listing, within 2 s of its write or in the copy of a join, is not noticed.
Closing both needs a checksum in each value, which changes every record and every comparison of values, and which release 0.5.0 could not read. That was not built. A [later fix](member-serves-altered-value-until-its-check.md) needs none, and leaves only the copy.

**Cost.** One hash for each key in memory.

**Test.** `TestRunningMemberStopsAtAnAlteredValue`.
