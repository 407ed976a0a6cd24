# Awaited ranges starved the replay that would have ended their spills

**Found by** the simulation, in one of 300 further seeds. Undos had not finished 30 s after the faults.

**Cause.** Three spilled ranges with waiting readers filled every step, so a fourth with inherited slices had none for 20 s. Ranges keep spilling while any range of their node has inherited slices.
Their replay was slower than their writes, so it never ended either. Real steps are larger, so that needs at least two large keys on one node. It was not tried on real processes.

**Fix.** While a reader waits for a range with a spilled slice, the ranges with inherited slices take turns with it.

**Test.** `TestReaderOfASpilledRangeAlsoAwaitsTheInheritedSlicesOfOthers`. The seed passes.

**Cost.** Such a reader can wait for the inherited slices of the node, even if its own range would have finished first.
