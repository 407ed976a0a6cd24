# A full journal disk could not store a large checkpoint

- **Found by** a review of the code by a model. Only a unit test showed it.
- **Symptom.** On a disk that another program had filled, a replica could not write a checkpoint with many marks, which must precede each deletion of a segment.
- **Cause.** The space reserve kept 2 MiB for it, whatever its size.
- **Fix.** It keeps twice the size of the last checkpoint if that is more. A checkpoint that grows by over a half while the disk stays full may still not fit.
- **Test.** `TestFullDiskStoresCheckpointsThatExceedTheDefaultSpaceReserve`.
