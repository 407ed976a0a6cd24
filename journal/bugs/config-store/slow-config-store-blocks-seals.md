# Slow disks on all coordinators blocked a takeover

**Found by** a reviewer (a model), by reading. A developer reproduced it by delaying each sync of the three coordinators with `strace`, and killing one of three nodes.

**Symptom.** With syncs of 1 s, writes stalled for 31.6 s.

**Cause.** A seal first reads the config store, to see that it has a quorum. That read was abandoned after 2 s, because the node might have recovered meanwhile, so only a lucky attempt succeeded.

**Fix.** The read may take 30 s, and the seal proceeds if the detector has repeated its decision within the last 2 s. The same fault now stalls for 7.0 s. Each figure is one run.

**Test.** `TestSlowConfigStoreDropsOnlyTheSealOfANodeThatHasRecovered`.

**Open.** With syncs of 2.5 s, no takeover completed in 70 s, before or after the fix. Reads then exceed the 5 s after which every request to the config store starts again.
A longer timeout would also prolong the recovery from a lost connection, and was not tried. `TestReadThatNeedsSixSecondsCompletes` is an expected failure.
