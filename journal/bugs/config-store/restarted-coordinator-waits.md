# A restarted coordinator waits for one that is down (open)

- **Found by** an independent tester (a model).
- **Symptom.** One coordinator is down, or two cannot reach each other. Another restarts with its intact disk. Flushes and takeovers stop until the first fault ends.
- **Cause.** The member cannot tell its disk from an old copy.
- **Test.** `TestKnownIssueConfigStoreWaitsWithOneCoordinatorDownAndAnotherRestarted` is an expected failure.

## After a crash, no server can decide

A runs, B restarts, and C is down. In one history, B's disk is intact. In another, B and C committed an entry that A lacks, and B then got a copy of its disk from
before that entry. A and B hold the same bytes in both, and a resumption loses the entry in the second.

## A witness of a clean stop: built and undone

After etcd had stopped, B gave a digest of its last entry and vote to A. The next start redeemed it once. An independent tester (a model) lost a committed key with that,
in 2 of 2 runs: B resumed by `attest`, which left the digest with A, and an old copy of its disk later redeemed the digest and voted.

It does not help if A drops the digest at any Raft traffic from B. Both of these histories begin with B's clean stop, and A hears nothing more from B or C until the last step:

| History 1 | History 2 |
| --- | --- |
| C goes down. | A is cut off. B resumes, by `attest`, or under an earlier release that had its answer from A before the partition. B and C commit an entry. C goes down. |
| B starts with its intact disk. | B starts with a copy from its clean stop. |

A has the same digest, and B the same disk. To be sound, every resumption would have to reach A first, and `attest` exists for the case that A is unreachable.

## Not built: a smaller quorum while C is down

A and B could remove C from the voters. Every entry is then on A,
and B may resume with any disk. But a C that was only cut off could no longer form a quorum with B if A fails, and the removal would shut down its etcd.
That exchanges one stall for another, and changes the membership at every partition.
