# Tests of a coordinator's rejoin timed out on a busy host

**Found by** an independent tester (a model), in 1 of 31 runs with the race detector on overloaded CPUs.

**Symptom.** A member waited for a minute with `the other members have no quorum`, although they ran.

**Cause.** Without an identity, etcd generates a P-521 certificate. With the race detector, its handshakes took most of the tests' CPU time, and outlasted the 500 ms of a probe.

**Fix.** `makeConfigs` supplies a P-256 certificate. No timeout or assertion has changed, and the cluster tests still use etcd's certificate.
On one CPU beside five busy loops, a test now takes 8 to 12 s instead of over 60 s. Beside ten, it still does not finish in 90 s.
