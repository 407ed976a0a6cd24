# The cost of a join

**Problem.** On separate machines with 65,536 ranges, a second empty store joined at 50 to 170 ranges a second, and a returning one at 7. One node copied about 30 MB/s.

**The limit.** With nothing to copy, a join needs three transactions and two checkpoints. Otherwise it needs its missing bytes at `--store-copy-rate`. New flushes reach the store directly, so the rate of writes does not matter.

| Option | Result |
| --- | --- |
| Compare listings of both stores, and walk no tree | Not built. It costs the whole history, because journal IDs are random, and it takes the absence of an object in the source for garbage |
| Pin all roots at once, with the former rule that two reads must agree | Not built. It never converges if flushes are as frequent as reads, and it holds all garbage and all names for the whole join |
| Each owner copies its own ranges | Not built. After the loss of a site, the ranges of one object have many owners, which would all copy it. The progress would also need a record for each owner |
| Merge the reads of adjacent catalogs | Not built. After handoffs, the ranges that are adjacent in the source are not in the returning store |
| Growing batches of only the changed ranges, with one read each. The other nodes walk and copy, and the oldest one merges the names and keeps the rate | Chosen. The other nodes have no state and handle no damage, so the proof of a join is unchanged, and a node of 0.5.0 only costs speed |

One read suffices because the node delays `GetPins` while it reads. A collector that has asked earlier has an earlier state, and what that does not reach, no later root does.

**Measured** on 3 CPUs of a busy shared host, which ran all servers, without writes during the join.

| Case | 0.5.0 | Now |
| --- | --- | --- |
| A new cluster with 65,536 ranges, 3 nodes and two directories: from the first journal to `synchronized`, three alternating runs | 94.4, 92.6, 92.8 s | 0.7, 0.8, 0.8 s |
| A directory returns after 131,072 streams in 65,536 ranges have received one point each, with one node. One run | Not measured: the run exceeded its time | 21 s |
| `BenchmarkStoreJoin -join-ranges 4096 -join-points 8000 -join-copy-rate 20MiB`: MinIO returns, and lacks 220 MiB. One run each | 21.0 s, 10.5 MiB/s | 19.7 s, 11.2 MiB/s |

The third case gains nothing, because a listing of 4,096 ranges is cheap, and the rate leaves the other nodes idle. With 65,536 ranges, that benchmark did not get through its writes on 3 CPUs.

**A wrong guess.** The first version sized a batch for 10 s, with 16 walks at once. On 92 machines at full load, with 16,384 ranges, a returning store then joined at about 40 ranges a second, and at 28 MB/s.
A batch took those 10 s even when it copied almost nothing, so it stayed at about 400 ranges, which are one round of walks. Batches now grow up to 5 minutes, and 64 walks run at once.
`TestJoinWithSlowWalksStillGrowsItsBatches` has that case. The figures above are from before this change.

**What stands in the way.** A changed range costs at least two reads, for its catalog in each store: the third case had 2.2 requests for each range. The walks of a batch once preceded all of its copies, and the rate does not accumulate.
At 96 M points/s, a join then took about 255 s for 18 GiB, of which the rate explains 92 s. Each walk now starts its own copies. In `TestJoinCopiesWhileItWalks`, where both take 80 s on a fake clock, the join fell from 172 to 112 s.
A join still takes at least as long as its walks, and was not measured on separate machines again.

**The exclusion of a lost store** took 4.8 s on separate machines. It waited 3 s for voters that were lost with the site, and then each node with a blocked flush listed the whole config store.
Both are gone, which `TestExclusionWaitsForNoSealedVoterAndListsNoRange` requires. In `TestScenarioSiteIsLostWithItsStore`, it takes 3.3 to 3.6 s: the time until the next request, 1 s until that is suspected, and 2.25 s for the tests.
A shorter test for a site without open journals was rejected. It would gain 1 s, and would keep excluding a distant store whose nodes are stopped.
