# Many updates of one stream's tags got its owner sealed

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** One request with 20,000 updates of one stream, each of 64 other keys, was never acknowledged. The owner sent nothing to its journal group for 262 ms, and was sealed.

**Cause.** The owner checks 1,024 updates together, and read the stream once for each of them, 32 at a time. Each read merged all unflushed changes into a new map. That was half of the samples of a CPU profile, and starved the node.

**Fix.** A check reads each stream once, and a read applies the changes without copying them.

**Result.** On 4 shared cores, that request was acknowledged after 7.6 to 8.1 s in three runs, without a seal. One that alternately sets and removes the keys took 5.1 to 5.9 s.

**Test.** `TestCheckOfManyUpdatesReadsTheirStreamOnce`.
