# A replaced coordinator and its successor removed each other at every start

**Found by** an independent tester (a model).

**Symptom.** A coordinator was replaced at a new address, and its former machine booted again. The two exited in turn every few seconds. The crash of another coordinator
during one of these rejoins stopped the config store.

**Cause.** A join removed every member of the same name, whatever its address.

**Fix.** If the name belongs to another address, a coordinator exits if its disk lists it as a voter at its own address, or if the other one answers. The membership lacks the
name during each rejoin of the successor, so the write that precedes a join now stores the member's address.

**Limits.** An empty or damaged directory at the former address takes the name while the successor is down, because that is the procedure for a replacement.
The successor is then the one that is refused. A former machine with an earlier release makes no check.
`TestSuccessorRestartsAfterItsPredecessorStartedWithAnEmptyDirectory` is the expected failure for the first limit.

**Test.** `TestReplacedMemberDoesNotRemoveItsSuccessor`.
