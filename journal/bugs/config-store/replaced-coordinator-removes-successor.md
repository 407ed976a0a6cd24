# A replaced coordinator and its successor removed each other at every start

**Found by** an independent tester (a model).

**Symptom.** A coordinator was replaced at a new address, and its former machine booted again. The two exited in turn every few seconds. The crash of another coordinator
during one of these rejoins stopped the config store.

**Cause.** A join removed every member of the same name, whatever its address.

**Fix.** If the name belongs to another address, a coordinator exits if its disk lists it as a voter at its own address, or if the other one answers. The membership lacks the
name during each rejoin of the successor, so the write that precedes a join now stores the member's address.

**Open.** A former machine with release 8e01133 makes no check, and still removes its successor. Only the running members could refuse that, but the request carries
just a member ID, and equals the one that a successor sends after a rollback to that release. Refusing it by the state of the member would need a filter on etcd's
membership API, and would not protect a successor that is down. That was not built. `TestReplacedMemberOfAnEarlierReleaseDoesNotRemoveItsSuccessor` is the expected failure.

**Test.** `TestReplacedMemberDoesNotRemoveItsSuccessor`.
