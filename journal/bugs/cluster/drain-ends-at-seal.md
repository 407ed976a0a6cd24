# A drained node regained ranges after a pause

**Found by** an independent tester (a model).

**Symptom.** After `phasordb drain --node` and a pause of 3 s, the same process owned ranges again.

**Cause.** The flag is part of the journal's record. The pause got the journal sealed, and the node opened the next one without the flag.

**Fix.** The node retains the last flag that it has seen, also after the seal, and gives it to the next journal. It costs nothing. A node that is paused or cut off
from before the drain until its journal's record is deleted can still miss the flag. Covering that needs a stored key for each node name.

**Test.** `TestNextJournalKeepsADrainUnlessThatWasCanceled`.
