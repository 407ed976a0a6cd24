# A starting node exited because two stores had the checkpoint

**Found by** the simulation, in seed 7223 at `0e9846d8`. It was not reproduced on real processes.

**Symptom.** After a restore, a node exited with `the cluster uses one object store, and two have its checkpoint`. Its next start succeeds.

**Cause.** It saw a state without listed stores, and its check of one store was slow. Another node listed both and copied the checkpoint meanwhile.

**Fix.** Two candidates are an error only if the current state still lists no store. With a list, the selection has no effect.

**Test.** `TestStoresThatAreListedDuringTheSelectionAreNotAmbiguous`.
