# A replica's memory and directory

## Problem

A replica kept each record in memory until its segment had a file, up to 5 GiB, and loaded its whole log at start-up. Its quota
counted only records and segment files, so a quota of 400 MB allowed a directory of 484 MB.

## Memory

1. **Lower the limit.** A rewrite was the only way out of memory, so this rewrites segments that a flush is about to free. It also
   leaves start-up and oversized segments unbounded. It was not built.
2. **Evict committed records** (chosen). They are in the shared log already, so the replica keeps only their positions. A segment that is
   freed is never read. Uncommitted records stay, so a seal still needs no disk access. The log is now read while the replica
   runs, so a damaged entry is discarded and repaired from a peer.

The Go memory limit follows the live heap upward. A fixed limit below the live heap would collect continuously.

The figures are three alternating runs of `peer` on a shared 32-core host. Other load makes the rates vary more than the change does.

| One replica | Before | After |
| --- | --- | --- |
| Default flags, 20 s: peak memory | 1,226 to 1,420 MiB | 685 to 710 MiB |
| CPU of all three replicas for each point | 13.9 to 16.8 ns | 13.9 to 19.8 ns |
| Million points a second | 87 to 128 | 55 to 122 |
| Nodes with `--buffer-limit 4GiB`, 25 s: peak memory | 3,510 to 3,647 MiB | 1,071 to 1,148 MiB |
| Peak memory of a restart with 2.2 to 3.5 GB of log | Up to 3,212 MiB | Up to 1,426 MiB |
| Bytes written for each point | 2.73 to 2.80 | 2.52 to 2.78 |
| Bytes read from the log for each point | 0 | 0.6 to 1.0 |
| CPU for each point | 12.9 to 15.8 ns | 11.4 to 14.3 ns |
| Million points a second | 98 to 104 | 92 to 106 |

## Directory

Writers wait when the segment files, the log, and one future file for each logged segment fill 15/16 of the quota. A rewrite, and so
a replay, therefore never waits for space. Reserving less would allow a log that can neither be rewritten nor cause a flush.

The replica itself does not refuse records at the quota. If a majority refused an admitted record, the record that closes the segment could not
commit, and no flush could free space.

Rewrites lose their delay when the free space is a quarter of the directory, or 512 MiB. Without that cap, the second workload above wrote
3.0 to 3.2 bytes and used 17 to 19 ns for each point.

The reserve costs throughput if the quota holds only seconds of writes. With 400 MB, the directory peaks at 356 to 362 MB instead of
440 to 484 MB. Two pairs of runs were a third slower, and in one the bytes written for each point rose from 2.5 to 3.5.
