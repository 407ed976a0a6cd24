# Two spilling ranges starved the replay of a third

**Found by** the simulation, in seed 133 of `TestSeeds`, after other changes had given it another schedule.

**Symptom.** One node owned all four ranges after the faults. One of them had no replay step for 30 s, so the undos that waited for it never finished.

**Cause.** Ranges for which a reader has waited come first, and did so in the order of their indexes. Two of them kept spilling, so they stayed pending and filled alternate steps.

**Fix.** Those ranges take turns, as the others do.

**Test.** `TestAwaitedRangesTakeTurns`.

**Cost.** Of several awaited ranges that do not fit in one step, the first ends later.

**Limit.** A range for which nothing waits still gets no step while awaited ones fill all steps. That is known issue S141, and now applies only to ranges without an inherited slice.
