# The cost of a join

**Problem.** On separate machines with 65,536 ranges, a second empty store joined at 50 to 170 ranges a second, and a returning one at 7. One node copied about 30 MB/s.

**The limit.** With nothing to copy, a join needs three transactions and two checkpoints. Otherwise it needs its missing bytes at `--store-copy-rate`. New flushes reach the store directly, so the rate of writes does not matter.

| Option | Result |
| --- | --- |
| Compare listings of both stores, and walk no tree | Not built. It costs the whole history, because journal IDs are random, and it takes the absence of an object in the source for garbage |
| Pin all roots at once, with the former rule that two reads must agree | Not built. It never converges if flushes are as frequent as reads, and it holds all garbage and all names for the whole join |
| Each owner copies its own ranges | Not built. After the loss of a site, the ranges of one object have many owners, which would all copy it. The progress would also need a record for each owner |
| Merge the reads of adjacent catalogs | Not built. After handoffs, the ranges that are adjacent in the source are not in the returning store |
| Batches of about 10 s of only the changed ranges, with one read each. The other nodes walk and copy, and the oldest one merges the names and keeps the rate | Chosen. The other nodes have no state and handle no damage, so the proof of a join is unchanged, and a node of 0.5.0 only costs speed |

One read suffices because the node delays `GetPins` while it reads. A collector that has asked earlier has an earlier state, and what that does not reach, no later root does.

**The exclusion of a lost store** took 4.8 s on separate machines. It waited 3 s for voters that were lost with the site, and then each node with a blocked flush listed the whole config store.
Both are gone. In `TestScenarioSiteIsLostWithItsStore`, it takes 3.3 to 3.6 s: the time until the next request, 1 s until that is suspected, and 2.25 s for the tests.
A shorter test for a site without open journals was rejected. It would gain 1 s, and would keep excluding a distant store whose nodes are stopped.
