# Alarms missed samples at each handoff

**Found by** an independent model tester.

**Symptom.** With 3,000 alarms and 6 restarts of nodes, 4 to 6% of the sags raised none.

**Cause.** A new session of a subscription must read the stored values of its first frames. Later frames overtook them, and the alarm then ignored them as late.

**Fix.** While a write that arrived in time order is undecided, the later writes of its stream wait for the same read. Live frames still overtake the undecided writes of a backlog, or `publish` would flag them. The tester's script then missed 0 of 8,400 sags.

**Test.** `TestLiveWriteOvertakesOnlyTheUndecidedWritesOfABacklog`.
