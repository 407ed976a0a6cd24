# A repair deleted derived points, and an undo froze them

**Found by** an independent model tester (the undo), and by reading (the repair).

**Symptom.** After `verify --drop-damaged` had given up the catalog of an input, the rules deleted the derived points, which were then the only record.
An input that was deleted and restored while the rules were stopped set `rule_kept_before` to the end of the derived stream, so filler that was flagged later stayed.

**Cause.** The rules judged by the subscription's event alone. A repair sends that of a deletion of all time, or ends the cursor. An undone deletion has no record, like one whose record has ended.

**Fix.** After any of those, a job reads its points again, and looks for derived points that lack a sample of the input, an expiry and a recorded deletion. It keeps the points up to the last of them, and logs that. An undo leaves none.
Alarms withdraw nothing for such a loss. Recording the repair as an expiry was simpler, but every later query of that period would have failed in the Go client, also after an import of the saved points.

**Cost.** The history of such a stream is read twice. With an undo period of 0, or after a downtime that outlasts the cursor, deleted input points can leave their derived points, with a log entry.

**Not covered.** A repair of a leaf, and that of a catalog if the state directory is lost too, or for a job that reads between the repair and its event. A [later fix](leaf-repair-deletes-derived-points.md) covers those.

**Test.** `TestRulesKeepTheirResultsWhenARepairDropsAnInput` and `TestOutputs/undone`.

## A failed attempt for a leaf

The same search after every deletion of an interval kept the derived points of a dropped leaf. But a user's deletion whose record has ended then looks the same: with an undo period of 0 and stopped rules, the derived points of deleted samples stayed.
That is a wrong answer without any fault, so the change was not kept. `TestRepairOfALeafKeepsDerivedPoints` has both cases, and the attempt fails its first part.
