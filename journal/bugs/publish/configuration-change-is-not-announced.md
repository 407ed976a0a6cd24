# A changed output did not announce its change

**Found by** an independent model tester.

**Symptom.** After SIGHUP, a position of a frame of the same size had another phasor. CFGCNT stayed 0, and bit 10 of STAT clear.

**Cause.** Neither was ever set.

**Fix.** CFGCNT is 16 bits of a hash of the configuration, the streams and their factors. A counter was rejected, because the command stores nothing, so a restart would repeat its values. After a reload that changes the hash, all stations have bit 10 for a minute.

**Cost.** CFGCNT does not count, and 1 of 65,536 changes keeps its value. A restart sets no bit 10, because the former layout is unknown.

**Test.** `TestChangedLayoutIsAnnounced`.
