# A restore counted a disk as lost after one read error

- **Found by** the simulation, in 1 of 3,000 seeds. An independent tester (a model) traced it, and showed it on real processes.
- **Symptom.** A restore reported that a majority of a group had lost its disks, although a majority was intact. If an interrupted restore
  had already saved its checkpoint, every later one counted the disk as lost too.
- **Cause.** The inspection of a disk ignored every error in reading the file `identity`, and reported a disk without an ID.
- **Fix.** Only a missing, damaged or foreign identity means that. Any other error fails the inspection, which the restore repeats.
- **Test.** `TestInspectionCountsADiskAsLostForADamagedIdentityButNotForAReadError`.
- **Cost.** A replica that can never read that file counts as silent until the operator deletes it, as the logged error advises.
