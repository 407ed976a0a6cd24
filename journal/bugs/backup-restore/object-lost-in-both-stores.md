# A backup succeeded without an object that both stores had lost

- **Found by:** an independent model tester.
- **Symptom:** an object with leaves was deleted in the cluster and in the destination, and its range had no later write. The next backup exited with 0.
- **Cause:** the check of earlier objects compared two listings, and neither had the name.
- **Fix:** a backup ends by storing a digest of the destination's object names. If the next one finds another digest, it walks the inner nodes of the live trees and the snapshots, and looks up each object. A range with a missing one is read back, which repairs it or fails.
- **Rejected:** that walk in every backup, whose cost would follow the whole history; and a stored list of all names, which is as large as a listing.
- **Test:** `TestBackupFailsIfANeededObjectIsLostInBothStores`.
- **Cost:** two more listings of the destination. The walk also follows a failed backup, and is part of each backup below format version 6.
