# A coordinator served an altered value until its next check

**Found by** reading the code, as what remained of an [earlier fix](running-member-keeps-corrupt-value.md).

**Symptom.** After one byte of a running member's database had changed, reads, transactions and watches returned it, for up to 30 s. A value that was altered before its first listing was never noticed.

**Cause.** Only the periodic listing was compared with the earlier hashes, and only that listing added hashes.

**Fix.** The member verifies each reply and each watch event before it sends it, and stops at a difference. A watch inside the process adds the hash of each put, which etcd delivers from memory.
An entry with an altered key or revision has no hash, so a read of the current state also fails for an unknown entry that the last listing should have had. These hashes replace those of the listing.

**Cost.** About 55 ns for each served entry of 200 bytes, and 24 bytes plus the overhead of a map for each revision that is not compacted.

**What remains.** The member knows nothing of a value before it has written or listed it: the copy of a join, a snapshot from the leader, and revisions that were superseded before its start.
An altered key or revision is not noticed in the events of a watch that catches up, nor an altered value by the comparisons of a transaction, before the next listing. A donor would have to send its hashes, which changes the protocol.

**Tests.** `TestMemberServesNoAlteredEntry`, `TestMemberServesNoAlteredValueThatItHasWrittenButNeverListed`, and against false alarms `TestReadsOfKeysAndOfEarlierRevisionsStopNoMember`.
