# An unfinished join gave a coordinator's name to the wrong address

**Found by** an independent tester (a model), on real processes.

**Symptoms.**

- A coordinator crashed during a rejoin, and was replaced at another address. At its next start it removed its running successor, which then exited at each start.
- A move to another address failed after the discard of the disk. With its former command line and the same directory, the coordinator exited with `has replaced this one`.

**Causes.** The learner of the unfinished rejoin has no name, so the successor left it in the membership, where it counted as ownership of the name.
And only a voter's disk counted as the owner's own directory.

**Fix.** A learner without a name does not count. The file `join-voters` has the address of the unfinished join, which identifies the owner's directory.

**Tests.** `TestReplacedMemberWithAnUnfinishedRejoinDoesNotRemoveItsSuccessor` and `TestMemberReturnsToItsAddressAfterAFailedMove`.

**Open.** Another independent tester (a model) killed a coordinator at random while moving it among three addresses, and it was refused in 1 of 204 rounds.
A join records its address in the config store, and then in `join-voters`. If it ends between the two and the previous join was unfinished too, nothing identifies the directory,
so a return to the former address needs `reclaim-name`. The opposite order has the same gap.
`TestMemberReturnsToItsAddressAfterAnUnfinishedRejoinAndAnUnfinishedMove` is an expected failure.
