# A snapshot's size is exact or absent

## Problem

A list of whole snapshots with over 50,000 streams together measured a sample of the ranges. One overwritten stream among streams with equally large appends
was missed or multiplied, by more than the test's 25%. Two fixes had grouped the ranges by their changed points, but a catalog does not tell overwrites from appends
([the bug](../bugs/history/sampled-snapshot-size.md)). Every measurement also estimated subtrees of over 2^24 points from one path, which is wrong if the compression varies.

## Options

| Option | Objection |
| --- | --- |
| Store the replaced bytes in each flush | A new stored format, and a flush drops subtrees without reading them |
| Always measure a list exactly | At 22 µs for each stream, 128 snapshots of 100,000 streams would take 280 s of CPU time |
| Never measure a list | Programs that read `size_bytes` from a short list would break without a gain |

## Decision

Both estimates are deleted (about 170 lines). A list is measured by default up to the old limit, where it took no sample. A longer one has the counts and no size, unless the
request names a snapshot or passes `measure=true`. Nodes ignore the sample divisor of a 0.4.0 client, so its long lists are exact and slower.

## What a review found

The sizes after overwrites and deletions were compared with the indexes of the objects. They lacked only the second copy of the metadata list, 80 of 909,199 bytes, which now counts.
After the deletion of half of a stream, the size was 228 kB and then 454 kB. Both are right: compaction does not consult snapshots, and copied the live half out of an object that the snapshot keeps.
That costs space until the snapshot is deleted, and is unchanged.
