# A transaction that etcd refuses was repeated without end

**Found by** reading the code. An etcd with a lower `--max-txn-ops` or `--max-request-bytes` then showed it.

**Symptom.** A coordinator commits all takeovers in one loop, so one such request stopped them all.

**Cause.** Every error of etcd counted as transient.

**Fix.** Too many operations, too many bytes and a duplicate key end the request. Its steps are halved and sent again. The steps on a journal stay with those on its ranges, of which half are left to the next decision.
A single step that is refused is logged and omitted, so the others commit.

**Tests.** `TestTakeoverThatEtcdRefusesIsCommittedInParts` and `TestStepThatEtcdRefusesBlocksNoOther` did not end before.

**Cost.** None with the default limits. With lower ones, each large change is first refused a few times. A restore and the removal of superseded keys still need the default limits.
