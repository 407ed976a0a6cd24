# A replica counted the segment files of an unsynced copy as durable

**Found by** an independent model tester, by reading. An independent reviewer (a model) then showed it on real processes.

**Symptom.** All three replicas were moved as the runbook says: stopped, copied, and started at a new address. A power loss followed before the kernel had written the copies back.
On ext4, the copied segment files then had no bytes. In two of three runs, one segment was empty on all replicas, and most of 420,000 acknowledged points stayed unreadable.
With a `sync` after each copy, all were read. The power loss was a copy of the image of a mounted loop device.

**Cause.** The start synced the directory and the log, which a crashed process can leave in the page cache. It trusted all other files, because a replica syncs those before it names them. `cp` does not.

**Fix.** The start syncs the other files before it reads any. That includes `identity` and `freed`, and a copy to another disk at the same address. All reruns read all points.
One `syncfs` would be simpler, but also waits for the writes of other programs.

**Tests.** `TestStartMakesACopiedDirectoryDurable`, and `TestReplicaDirectoryHasItsFilesSynced` for a real directory.

**The simulation does not run this sync.** A first version had it within `Replica.Run`. That changed the random draws of a power loss after flipped bits, and seed 133 of `TestSeeds` then failed for
[an unrelated stall](spills-end-before-a-slow-replay.md), which is open as S180. The sync was moved to where the process opens its directory, so that the loss could be fixed before that stall. It belongs back in `Replica.Run` afterwards.

**Cost.** With 5,000 files that are already durable, 0.15 to 0.23 s of each start on a loaded virtual machine.

**Elsewhere.** Nodes also trust the files of a `file://` store that another tool has copied. The manual now says to run `sync`. No procedure copies a collector's spool, whose start is unchanged.
