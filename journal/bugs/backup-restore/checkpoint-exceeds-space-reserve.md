# A full journal disk could not store a large checkpoint

- **Found by** a review of the code by a model. Only a unit test showed it.
- **Symptom.** On a disk that another program had filled, a replica could not write a checkpoint with many marks, which must precede each deletion of a segment.
- **Cause.** The space reserve kept 2 MiB for it, whatever its size.
- **Fix.** It keeps twice the size of the last checkpoint if that is more. A checkpoint that grows by over a half while the disk stays full may still not fit.
- **Test.** `TestFullDiskStoresCheckpointsThatExceedTheDefaultSpaceReserve`.
- **Real disks.** An independent tester (a model) filled a tmpfs under a checkpoint of 5.2 MiB. Flushed records stayed for over 60 s without the fix, and for under 1 s with it.
- **Open.** One flush of 16,384 ranges enlarged the checkpoint from 0.4 to 5.2 MiB. Full disks then freed nothing until they had room for it (`TestKnownIssueCheckpointOutgrowsTheSpaceReserveAtOnce`).
  A reserve for the largest checkpoint would take over 50 MB of every disk, and was not tried.
