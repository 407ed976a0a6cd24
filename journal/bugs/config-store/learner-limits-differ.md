# Coordinators with different `--peers` applied the same log differently

**Found by** an independent tester (a model).

**Symptom.** Two coordinators joined a sole one, and the first crashed as a learner. Members then panicked, and the config store stopped committing.
Simultaneous joins without a crash caused the panic `failed to update; member unknown` once, in a test.

**Cause.** etcd checks its limit of learners when it applies a log entry, and the limit was the length of `--peers`. The first member rejected the second learner,
which then added itself under another ID. The new members accepted the first entry, and so rejected the second.

**Fix.** No member has a limit. The limit of an earlier release is not reached while its `--peers` lists every member.

**Test.** `TestMemberAcceptsMoreLearnersThanItsPeersList`.
