# The garbage collector deleted intact points below an unreadable node

**Found by** two independent testers (models).

**Symptom.** A stream was deleted, and one small object with its upper tree nodes was missing for 20 s. After that object was restored, the undo failed, and none of 600,000 points returned.

**Cause.** `searchUndoLogs` took the damage of a record's nodes for proof that nothing below them is needed. For live trees, the same damage keeps the objects.

**Fix.** Any unreadable blob keeps the objects that may lie below it.

**Test.** `TestCollectorKeepsDeletedPointsBelowAnUnreadableNode`.

**Cost.** After `--drop-damaged`, those objects stay until the deletion's period ends.
