# A repair saves intact leaves, and flushes before it drops deferred writes

## Intact leaves below damage

**Problem.** `verify --drop-damaged` gave up all leaves below a damaged node or catalog, and garbage collection then deleted them ([the bug](../bugs/storage/damaged-catalog.md)).
One lost object of a few kilobytes could cost a range. Second copies had made that rarer, and had not removed it.

| Option | Objection |
| --- | --- |
| Rebuild the trees from the leaves | Leaves do not show whether they are current, so queries could return deleted or overwritten points |
| Keep the objects, with a marker for garbage collection | A new kind of root for the collector, backups and restores, and the user still needs a reader |
| Copy the raw leaves | Smaller, but it needs RPCs to list, read and delete them |
| Stream the points to the command's directory | A 0.4.0 command would skip it, and an interrupted command would leave the decision to a retry |
| **Parquet files under `salvage/`** | Larger, and users need access to the object store |

Parquet needs no new format, RPC or rule of garbage collection, which ignores names that no flush wrote. `import` and any analysis tool read the files.

**Finding the leaves.** The index of an object has the stream, the times and the total length of each extent, but the lengths of its leaves were in the lost node.
A block delimits itself except for its exceptions, which extend to its end. So `codec.ListLengths` returns each possible end, and the right one is followed by the end of the
extent or by a block with later times. A property test splits 300 random extents with NaNs and runs.

**A wrong guess.** The first version wrote the leaves in the order of their object names, so that an import would keep the newest value. Journal IDs are random, so that order holds only
within one journal. Values on which two journals disagree now go to separate directories.

**What remains.** A saved leaf has no checksum, and may have been deleted. The leaves of an object whose index is damaged too are not saved, but that object is never collected.
Deleted points below a damaged node of the undo log, and the intact blobs of a damaged deferred list, which name no stream, were not saved at first (L22); see the next section.

**What a review found.** Removing all objects of one flush loses the names together with the catalog. Every file then had the column `unnamed@UUID`. An import with a prefix failed at the second file,
and one without named the original streams `unnamed`, which no later write corrects. The column is now `UUID@UUID`, for which the importer takes the stored name and tags, or refuses.
Older metadata lists often survive beside the leaves, but their calibration can be outdated, so they are not read. After both kinds of loss, 1,040,400 points came back unchanged, also from objects of 0.4.0.

## One rule for all damage

**Problem.** The first design listed two kinds of damage. A repair also gave up the intact blobs of a damaged deferred list, the leaves below damaged undo parts, and points that were written and deleted
within one flush, which only the deltas of an undo record have. Even a damaged leaf erases its interval from the undo log.

| Option | Objection |
| --- | --- |
| A case for each kind of damage | The side effects on the undo log had already been missed once |
| Save what the old root reaches and the new one does not | The old root cannot be walked below the damage, and the new one exists only after the repair |
| Omit the leaves that stay in the live tree | An unflushed deletion can remove them before the repair commits, and its undo then omits them. Outdated leaves would also win over the omitted ones |
| Store the stream in the extent of a blob of deltas | The garbage collector of 0.4.0 would search for it in that stream's tree, and delete it |
| **Save all points of the reported streams and intervals** | The files also have points that remain, up to a copy of the range |

A repair changes nothing outside the reported streams and intervals, so the last rule needs no knowledge of what each kind of damage gives up. Reported blobs are cut out of their extents, because a leaf with a flipped bit can
decode to other values. Blobs of deltas have checksums of their own. Every flush rewrites the deferred list, and the outdated lists share objects with the blobs, so only the blobs of the last flush lack a stream.
Those are saved under a generated ID. An undo record can copy an old deferred write in a late flush, so flush numbers do not order these blobs, and each one is a separate candidate.

**Checks on real processes.** A deferred list, an undo directory and a catalog were damaged on MinIO, and in a mixed cluster with 0.4.0. The nodes or the command were killed during the save and after it, and the owner between the two commits,
with a takeover by 0.4.0. No expected point was missing from the files, which also outlasted garbage collection and data backups. After a kill between the commits, only the first location has the deferred writes, because
they are collected before the second save. A repeated request can report no location at all, so the command's last line now always names `salvage/`.

## Undo after dropped deferred writes

**Problem.** A repair records what an undo must omit only in the deletions that the root has. With a damaged deferred list the range could be neither replayed nor flushed, and the repair
also stopped waiting for a replay after 10 s. The undo of an unflushed deletion then restored 900 overwritten values ([the bug](../bugs/backup-restore/undo-restores-values-that-a-repair-exposed.md)).

| Option | Objection |
| --- | --- |
| Store the time of the repair, and disable the undo of earlier deletions | The deletions have the clocks of earlier owners |
| Store its journal position | A new field, so no repair before the finalization. Later deletions in the same flush would lose their undo |
| Repair and flush in one commit | A replay takes several commits |
| **Replace the list by placeholders** | A repair takes two commits |

A placeholder is an ordinary damaged blob, so flushes defer behind it, `verify` reports it after a crash, and 0.4.0 reads it. The special case for a lost list in the undo log is deleted.
The repair now fails instead of proceeding if the replay or the flush does not finish.

Repair stays a kind of flush: it needs the same rewriting of trees, catalogs, histories and undo logs, so a separate operation would have repeated most of `flushRange`.
