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
