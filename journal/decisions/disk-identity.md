# A replica is its disk

## Problem

etcd recorded a disk ID for each member, but only the registration read it. Writers, sealers and the end of a rebuild all went by
the member number. With the old processes still running, three replacements in turn passed `status --check` with empty disks, because
each old process saw "my member is rebuilding", found itself caught up, and cleared the flag. The writers stayed on the old processes.
The next seal asked three empty disks, and half of the acknowledged points were gone without an error.

## Options

| Option | Objection |
| --- | --- |
| Only stop the old process when it sees the new registration | It may be cut off from etcd. A sealer could still count it beside a writer that counts its successor. |
| Put the disk ID in each reply, and let the receiver compare | The wrong disk has by then ended its abstention or stored a tail. |
| Put the disk ID in each request, and let the replica refuse | Chosen. One check in the store covers appends, read barriers, seals, tails and repair. |
| A new ID at every start, which also detects a disk from before the last restart | Every restart would wait for each writer's mirror, and a node without etcd could not reconnect. Not built. |

The generation travels in the same field. A journal that the replica's mirror does not know yet was recognized by a revision above the
mirror's. Revisions restart with a restore, so a journal from before it looked new, and was created unsealed.

## Further ways to break it

- **A copied directory** has the same ID, so two machines took turns as the member, and neither counted as rebuilding. A disk that
  registers at another address now gets a new ID. That ID is a hash of the old one and the address, because the replica can crash
  between the registration and the write of its identity file.
- **An old machine that boots** could not be told from a new disk that had crashed before its registration. The identity file is now
  written after the registration, so an ID that etcd lacks is always a superseded one. This needed no change of format.
- **Three replacements at once** would stop three complete disks, now that superseded processes stop. A registration therefore waits
  while the previous disk answers and the others are not a complete majority. It compares their keys, or all three would pass together.
- **A superseded replica answers a restore** beside its replacement, and the later answer overwrote the earlier. Its checkpoint can even name
  the replacement's disk, which the restore took as proof of identity. The inventory now carries the ID from the identity file.

## A wrong guess

Refusing every superseded disk looked simplest. But a replica that starts before its volume is mounted registers an empty directory,
and the real disk would then be refused for good. At the same address, with the successor silent, it rejoins as a rebuilding disk.

## Clones

Two running copies of one disk behind one advertised address have the same ID: see [bug-cloned-replica.md](../bugs/journal/cloned-replica.md).
