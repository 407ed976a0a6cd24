# A restarted coordinator waits for one that is down

- **Found by** an independent tester (a model).
- **Symptom.** One coordinator is down, or two cannot reach each other. Another restarts with its intact disk. Flushes and takeovers stop until the first fault ends.
- **Cause.** The member could not tell its disk from an old copy. If two voters ran, it took them for a quorum, and ignored even the file `attest`.
- **Fix.** After etcd has stopped, the member gives a digest of its last entry and vote to one other voter, the witness. The next start redeems it once, and
  resumes if the others commit nothing. A second witness could confirm a copy of the disk again, and a key in etcd needs the quorum that is missing.
- **Tests.** `TestStoppedMemberResumesWhileAnotherIsDown`, `TestWitnessConfirmsOnlyTheFinalDiskAndOnlyOnce`.
- **Cost.** A stop reads the disk once. It waits up to 1 s longer for etcd, and 1 s for each silent voter. A start waits up to 2 s for a silent witness.

## Still open: a crash, or a witness that is down or has restarted

A runs, B restarts, and C is down. In one history, B's disk is intact. In another, B and C committed an entry that A lacks, and B then got a copy of its disk from
before that entry. A and B hold the same bytes in both, and a resumption loses the entry in the second. `TestConfigStoreCommitsWithOneCoordinatorDownAndAnotherRestarted` shows the wait.

**Undone.** An independent tester (a model) lost a committed key with this fix, in 2 of 2 runs: a member resumed by `attest`, which left its digest with the witness,
and an old copy of its disk later redeemed that digest and voted. The bug itself only stalls, so the fix and its tests were removed, and the bug is open.
A correct fix must invalidate the digest before every vote, also after `attest` and under an earlier release.
