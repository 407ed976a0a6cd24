# `verify` omitted snapshots, undo logs, object headers and damage beyond 100 parts

**Found by** two independent testers (models). With one wrong byte in a snapshot, in the points of a deletion, or in the header of an object, `verify` printed
"no damage found", while the snapshot's query, the undo or every backup failed. After the loss of one object, `--drop-damaged` printed 100 of 160 parts, and
omitted 6 of the 16 streams that lost points.

**Cause.** The check read only the live trees, and a node truncated its reply. A backup took the size of an object from its header.

**Fix.** The check also reads undo logs, deferred mutations and each snapshot, apart from what that shares with the next newer one. The listing of the store
checks each header and index once. Checking them with each range would read the index of an object again for each of its ranges. All parts are printed before
any is dropped, and the owner refuses the repair if it finds other damage than was printed. A backup takes the size from a listing if the header is unusable.

**Cost.** `verify` reads that further data, and makes two more requests for each object. It fails on a cluster with snapshots until a node is upgraded.

**Open.** Nothing but an intact copy of the object repairs a header or an index, so `verify` keeps reporting it. No point is lost, and no answer is wrong. Without the
index, only a walk of every tree, snapshot and undo log shows what needs the object, and an index that is rebuilt without one of them lets the collector delete live
points. A header alone could be recomputed, but only with one of its own checksums intact. Neither was built.

**Tests.** `TestVerifyCommandNamesDamagedSnapshots`, `TestVerifyCommandPrintsEachPartThatItDrops`, `TestDamagedObjectHeaderIsReportedAndBlocksNoBackup`,
`TestVerificationOmitsOnlyWhatTheVerifiedRootShares`.
