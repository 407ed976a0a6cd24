# Two clones of a replica lost acknowledged writes

- **Found by** the developers, as a documented limit, and shown on real processes by an independent tester (a model).
- **Symptom.** Two processes ran from copies of one directory, with one advertised address. One acknowledged writes, the other voted in the seal, and 200 of 400 points were missing.
- **Cause.** A request named only the disk ID. The original had never restarted, so it did not abstain.
- **Fix.** A starting replica probes its own address, and exits if another process answers there as its disk. From format version 4, each start also stores a higher `start_token`.
  A process exits when its mirror shows a higher one, and refuses a request that carries one, in case it is cut off from etcd. A writer also remembers the highest token that has
  answered it, in case it is cut off too. A request with a lower token is accepted, so a restart waits for no other server's mirror, as it would with a new disk ID at each start.
- **Tests.** `TestCloneDoesNotStartWhileTheOriginalAnswersAtItsAddress`, `TestCloneThatHasTheAddressStopsTheOriginal`, `TestProcessThatMissedTheStartOfItsCloneDoesNotVote`,
  `TestSessionExcludesTheProcessesBeforeOneThatHasAnswered`.
- **Cost.** 9 bytes in each append response. A replica whose own address drops packets starts up to 0.5 s later.
- **Limit.** Before `finalize`, a clone that already has the address when it starts is not noticed.
  `TestCloneThatHasTheAddressStopsTheOriginalBeforeTheFinalization` is an expected failure.
