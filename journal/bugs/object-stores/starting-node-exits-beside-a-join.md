# A starting node exited because two stores had the checkpoint

**Found by** the simulation, in seed 7223 at `0e9846d8`. It was not reproduced on real processes.

**Symptom.** After a restore, a node exited with `the cluster uses one object store, and two have its checkpoint`. Its next start succeeds.

**Cause.** Its mirror showed no listed stores, although another node had listed both and copied the checkpoint.

**Fix.** Two candidates are an error only if a linearizable read still shows no list. Otherwise the node repeats the selection, which ends once its mirror has the list.
The first attempt took a second snapshot of the mirror, and the seed still failed.

**Test.** `TestStoresThatAreListedDuringTheSelectionAreNotAmbiguous`.
