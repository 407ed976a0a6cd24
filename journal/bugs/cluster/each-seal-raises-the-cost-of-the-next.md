# Each seal raised the cost of the next

**Found by** the [chain of false seals](false-seals-after-a-start-of-all-servers.md#the-fix-failed-at-full-size) among 256 nodes. A node spent 35% of its time on route watches and 21% on decoding ranges, and each coordinator sent 170 MB/s.

**Causes.** While no replay finishes, no sealed journal is deleted, and each takeover adds a pending slice to its ranges.

| Cost | Fix |
| --- | --- |
| Each route watch sorted all journals at each heartbeat. The registration, the events and the replicas did so at each revision | The watches share one list. The others sort only the journals that they need |
| After 3,000 seals, the ranges have different histories, so a transfer of 256 takes 65 KB. All six members sent it to every node | Beyond 4 MiB and 64 KiB/s of further copies, a node keeps the two watches that deliver first. It retries the others each second |
| A successor read the root keys of each journal in the pending slices, again at each takeover: 5,800 reads for each seal | A journal flushes nothing after its seal has begun, so a node reads its roots once |
| After 150 ms, all other members repeated a slow read of roots together | They follow each other by 150 ms |
| Each watch decoded each transfer to find its node's ranges. Superseded records were decoded too | A record without the bytes of the owner's ID, or without a newer range, is skipped |
| Each snapshot copied the table of ranges | Only one that changes a range does |
| A coordinator's metric of takeovers looked up the owner of each range twice, which was 8% of its time | It counts the changed ranges. The gain was not measured |

The guess that nodes reloaded the whole table was not needed. At 13 seals a second, 65 KB for each of about 290 servers is 245 MB/s from each member.

**Measured** once each, on four CPUs of a shared host. `BenchmarkSiteNodesOf100Watches` has 256 open and 3,000 sealed journals: 61 ms for a revision before, and 0.13 ms after.
`BenchmarkMirrorsAfter3000Seals` has 256 nodes, 65,536 ranges and six simulated members, and takes about five minutes. These are the means of eight nodes, for each seal:

| | Before | After | Before, with 100 ms for a read of roots | After, with those |
| --- | --- | --- | --- | --- |
| Watch events, KB | 396 | 152 | 677 | 176 |
| Reads of root keys | 22.7 | 2.2 | 40.3 | 7.8 |
| Root keys, KB | 76 | 6 | 121 | 19 |

The watches of those nodes took 085 s of CPU time in the whole benchmark before, and 31 s after. The gains of the single changes were not separated further.

**Tests.** `TestRouteWatchesShareOneListingOfTheJournals`, `TestNodeReadsTheRootsOfEachSealedJournalOnce`, `TestSlowRootReadIsRepeatedOnOneMemberAfterAnother`,
`TestNodeReceivesLargeEventsFromTwoMembersAndResumesTheOtherWatches` and `TestRevisionWithoutRangesSharesThemWithThePreviousSnapshot` count the work.
`TestNodesHaveCurrentRootsAfterFlushesHandoffsSealsAndReloads` fails if a node also reads the roots of an open journal only once.

**Cost.** If both remaining members become silent while the events are large, a node's state lags by up to 1 s.

**What still grows.** A transfer repeats the pending slices of each range, which only a new format would avoid. Replicas and coordinators still watch all members.
Each snapshot copies the map of journals, and each plan reads all ranges three times.
