# The learner of a replaced coordinator delayed every later rejoin

**Found by** an independent tester (a model), on real processes.

**Symptom.** A coordinator failed during a rejoin, was replaced at another address, and its former address stopped answering. Each restart of a coordinator then took 3.5 to 15 s instead of 0.5 s.

**Cause.** The successor left the unnamed learner of that rejoin in the membership, and a joining etcd member contacts every member.

**Fix.** The successor removes an unnamed learner at the address that it replaces, if nothing answers there.

**Test.** `TestReplacedMemberWithAnUnfinishedRejoinDoesNotRemoveItsSuccessor`.
