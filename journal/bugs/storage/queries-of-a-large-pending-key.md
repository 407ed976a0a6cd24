# Each query of a spilled or replaying key read all of its streams

**Found by** a run with many queries during an outage, and by extracts that timed out on separate machines.

**Symptom.** One key had 12,000 streams at 120 Hz, and received 45 HTTP queries a second for 20 s: raw points, windows and latest values of one stream, and the latest values of a device by prefix.
Three extracts of one second of all streams ran beside them. All servers shared four cores of a busy host. Each figure is one run.

| Build | Spilled: failed of 903; median; extracts | After a kill: the same |
| --- | --- | --- |
| Before | 812; refused after 10 s; all failed | 825; refused after 10 s; all failed |
| With the first three changes | 535; 10 s; all failed | 0; 1.0 to 2.7 s; 17 and 31 s |
| With all four | 0; 4 to 48 ms; 2.4 s | 0; 55 to 383 ms; 5 and 10 s |
| Without a fault | 0; 3 to 21 ms; 1.7 s | |

The medians are by kind of query. The first three changes were not measured separately.

**Causes and fixes.**

1. A replica read, verified and parsed the range's whole block of each segment, which has megabytes, for one stream. Its first read of a large block now divides that into pages of 8 KiB,
   each with a checksum, and later reads take only their pages. That list is in a bounded cache and not in the file, so it works for the files of every release.
2. Each stream of a call had its own request and its own barrier, 16 at a time. The first stream of each 256 now reads the first section for all of them.
3. Each listing read the identities of all streams again. A node now keeps them until the range's replay advances, and reads only what a spill adds.
4. With those, the processors were idle and the queries still failed. A wait for a replica or for a token of the memory limit held its admission slot for 1 ms first, and then queued again
   in the class of long queries, while it held the token. A congested node thus served about a hundred such waits a second. Those waits now give up the slot at once and keep the class,
   and only a stream that reads a section of its own needs a token.

**Tests.** `TestFilterOfOneStreamReadsOnlyItsPages`, `TestFilterOfListedStreamsReturnsTheirDeltas`, `TestStreamsOfAQueryShareTheReadsOfAPendingSlice`,
`TestListingsReadEachRecordOfThePendingSlicesOnce` and `TestWaitsForAPeerUseNoSlotTime`.

**Cost.** A replica can use 51 MiB more with the default memory limit, and a node 128 MiB more while it has pending slices. `SliceFilter.listed_streams` is new. With a replica of 0.5.0, each stream reads its own section.
The runs on separate machines were not repeated.
