# An upgrade was finalized while an outdated coordinator was down

**Found by** an independent model tester. The coordinators had the default `--etcd`, and the last one of release 0.4.0 was down for `--finalization-delay`. The finalization ended the rollback.

**Cause.** The check asked the endpoints of `--etcd`, which is then only the coordinator's own member.

**Fix.** Every voter that etcd lists must run.

**Test.** `TestEveryOutdatedOrSilentServerBlocksTheFinalization`, with the case `unlisted voter`.
