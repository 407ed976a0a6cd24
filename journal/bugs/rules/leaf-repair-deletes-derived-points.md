# The repair of an input's leaf deleted derived points

**Found by** reading the code (known issue L34).

**Symptom.** After `verify --drop-damaged` had dropped a leaf, the rules deleted the points that they had derived from it, which were then the only record.

**Cause.** To a subscriber, the repair is a deletion without an undo record, like one of a user whose record has ended. An [attempt in the rules](repair-and-undo-look-like-deletions.md#a-failed-attempt-for-a-leaf) could not separate those.

**Fix.** The command knows that it repairs. Before it drops a range's damage, it raises the existing tag `rule_kept_before` of each stream whose `rule_inputs` names a stream that loses points.
A job reads that tag after its points, so no order of events deletes them. The tag also outlasts the state directory, and the rules need not run.
The listing omits the ranges whose metadata list is damaged, because a lost object usually has that too.

| Rejected option | Reason |
| --- | --- |
| The rules keep the points if the undo period is not 0 | `deletions period 0`, followed by the former period, makes the deletions of users look like repairs again |
| A repair ends all cursors | Every subscriber of the range would have to read everything again |
| The command refuses if it cannot set the tag | With a full journal, only the repair lets writes continue |

**Cost.** One listing of the derived streams for each damaged range. Later deletions and flags before the end of the damage no longer reach those streams, until the tag is removed.
A stream with over 27 inputs has only their hash, so any repair tags it.

**A regression of the first version.** An independent model tester repaired a leaf whose device had a clock 10 years ahead. The tag got that time, so no later flag reached the derived stream. It is now at most the present (`TestRepairKeepsNoDerivedPointsOfTheFuture`).

**What remains.** Derived points in the future are deleted. `Client.Verify` sets no tag, and the command only warns if it cannot (L34).

**Tests.** `TestRepairOfALeafKeepsDerivedPoints`, which was the expected failure and now runs the command, and `TestRepairOfALostObjectProtectsDerivedPoints`.
