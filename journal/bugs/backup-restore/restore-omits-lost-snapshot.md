# A restore reported no loss, although its store lacked a snapshot

- **Found by:** an independent model tester.
- **Symptom:** a snapshot was created while one store was absent and no range flushed. A restore from that store printed `Every acknowledged write is accounted for`, and each query of the snapshot failed.
- **Cause:** the restore looked at the snapshots only in a moved store, or if a range had lost a flush.
- **Fix:** it checks the objects of each complete snapshot that the store's own checkpoint lacks, and names each lost one as a risk.
- **Test:** `TestRestoreRequiresASnapshotThatFollowsTheCheckpointOfTheStore`.
- **Cost:** the reads of those snapshots, of which there are usually none.
