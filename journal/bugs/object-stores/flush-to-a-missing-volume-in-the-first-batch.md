# A store became synchronized without a flush of its first batch

**Found by** reading the code. A test then showed it.

**Symptom.** A joining store lacks its volume for less than a second, after the copier has read the first roots and before it has recorded a range. A flush commits meanwhile.
The store becomes synchronized without that flush, so the loss of the other store would lose it, unless a read or `verify` had repaired it.

**Cause.** A flush required the membership of a joining store only after its first recorded range, because the store receives uploads before it has that object. The first batch can take minutes, and the copier checks only once a second.

**Fix.** Before it reads a root, the copier records the membership's one byte in the existing count of copied bytes, and waits until each node has that state. A flush requires the membership after any progress.
The periodic check now excludes the store itself. It had left that to the copier's next call, so flushes failed for as long as the copier waited for its rate, a snapshot or a repair.

**Test.** `TestJoinLosesNoFlushToAMissingVolumeDuringItsFirstBatch`.

**Cost.** One transaction and one call to each node for each join. The status shows 1 B before the first batch ends.

**Limit.** A flush that was checked on the wrong volume before that record, and commits only after the volume has returned and the copier has read the roots, is still missed. So is one by a node of 0.5.0. That is known issue L51.
