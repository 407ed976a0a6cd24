# A coordinator with a full disk could not rejoin

**Found by** an independent tester (a model), on real processes, in a check of [this fix](interrupted-join-creates-second-config-store.md). No release had the bug.

**Symptom.** A coordinator that restarted on a full disk kept waiting with `no space left on device`. The previous release rejoined.

**Cause.** Each join wrote `join-voters` before it discarded the disk, which is what frees the space.

**Fix.** If that write fails, the join discards the disk and then repeats the write.

**Test.** `TestJoinFreesSpaceAlthoughItCannotWriteTheVoters`.
