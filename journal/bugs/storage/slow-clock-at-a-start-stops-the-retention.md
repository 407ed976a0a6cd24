# A slow clock at a node's start stopped its retention, and a fast one ended scans

**Found by** reading the code. The simulation has no monotonic clock, so it could not show the first.

**Symptom.** A node starts before its clock is synchronized. Its points and undo records then expire late by that error until its next restart, without a problem in the status, and setting the retention does not help.
And if the clock of the oldest node is fast by more than the rest of a scan's lifetime, it deletes the scan's snapshot, so its partitions fail.

**Cause.** The cutoff was bounded by the wall clock at the start plus the monotonic time since. The expiry of a scan used only the node's clock.

**Fix.** The expiry clock replaces that bound. It follows no step either, but an operator can advance it, and the status reports its lag. A running node no longer sets it to the wall clocks if both of its objects are missing.
Undo records use the later of the two, as they expire without a retention. A scan expires by the earliest clock of the node and of a majority of its journal group.

**Tests.** `TestSafeTimeFollowsAForwardStepOnlyUpToTheExpiryClock`, `TestFastClockOfTheNodeEndsNoScan`.

**Cost.** Setting a retention while all clocks are fast now deletes early on running nodes too. It did so only after their restart, although the documents always said that it trusts the clocks.

**Not fixed.** A node whose clock is slow by more than a scan's lifetime plans scans that have already expired. They fail with an error. That is known issue S142.
