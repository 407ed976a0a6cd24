# Reading one page of a segment's header

An hour without a flush leaves 1,200 segments of each node, and each covers all of its ranges. With 16,384 ranges, that is 20 million blocks, or 2 GB of indexes.
The replay then reads every block once, range by range, so it visits all segments for each range.

| Option | Memory | One block of an old segment |
| --- | --- | --- |
| Keep all indexes, as before | 100 bytes for each block | A binary search |
| Decode the header on demand, through a cache | Bounded | 0.98 ms for 2,730 ranges. A cyclic scan that exceeds the cache always misses |
| **Keep the offsets of pages of the header** | 1 to 2 bytes for each block | 5.4 µs, and 8 more system calls |
| A second file, sorted by range, for many segments | Bounded | Probably the least. Not built: it needs disk space when that is scarce, and its own recovery |

The times are those of `BenchmarkFindBlock`. The header has one packed column for each field, so a page is 8 offsets and a checksum. That needs no new format, and works for files of every release.
A page has the square root of the number of blocks, which balances its decoding against the memory of the offsets.

The first version decoded the whole page for each block. That took 54% of the replica's processor time during the replay below, against 23% for reading the blocks. It now decodes one element, and reads a small block through the same descriptor.

A query would still read one page in each of 1,200 segments. So each segment keeps the union of its intervals, and a digest of its ranges and their identities.
A query skips the segments outside its interval, and reads one page for each different digest. Only the marks for resent writes need every page.

A segment without its index remembers only its first unreleased range. When that is released, the replica reads on from that page.
A failed read frees nothing, and starts a repair.

## An hour of outage

The layout was that of `docs/sizing.md`: 16,384 ranges and 40,000 streams without keys, on 6 nodes. The group had one replica, under an `RLIMIT_DATA` of 2 GiB, and all processes shared 3 processors.
Memory depends on the number of blocks, and not on their points. So the load had 4 frames a second, and `--buffer-limit 1MiB` made the nodes close the hour's 7,200 segments in 9 minutes.

| | First run | Second run, with the replica at a lower priority than other work |
| --- | --- | --- |
| Segments and journal at the end | 7,334, 5.0 GiB | 8,168, 6.4 GiB |
| Peak resident memory | 703 MiB. It stayed near 430 MiB until the rewrites fell behind | 1,498 MiB, with a backlog of rewrites throughout |
| Start after a kill at the end | 6.2 s, 578 MiB | 6.4 s, 853 MiB |
| All points of one stream, read from the journal | 0.2 s, complete | 0.6 s, complete |

Neither run finished its replay: the first was stopped after 5 minutes, and the second after 12. The processors were saturated, and a node was sealed every minute or two.
The replay was not compared with one that has all indexes in memory.
