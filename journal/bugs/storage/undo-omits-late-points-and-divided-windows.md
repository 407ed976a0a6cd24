# An undo omitted late points, and a kept window that another deletion touched

**Found by** an independent model tester. Neither needs a fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A correction within a kept window was deleted with that window. After any later expiry of the stream, the undo restored the window, but none of the correction's points | An expiry erased all points before its cutoff from the undo records, although it keeps those within a kept window | An undo restores the points within the windows that it restores. It still omits them if later writes have left a window there, because those may have replaced them |
| An hour's window was deleted, and then one second within it. The undo of the first got 200, and the whole hour stayed missing | The second deletion was accepted because no window was there. The undo omits each window that another deletion overlaps | The undo is refused before it changes anything, and asks for both |

Restoring the divided window was rejected, because its statistics would include the second that is still deleted.

**Tests.** `TestUndoRestoresTheLatePointsOfItsRollups` and `TestUndoIsRefusedIfAnotherDeletionWouldDivideARollup`.

**Cost.** An undo reads one more leaf of windows for each window with late points, and for each bound of another deletion. No format changes.
