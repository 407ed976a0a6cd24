# A station continued the streams of a removed one with the same name and IDCODE

**Found by** reading the code.

**Cause.** Such stations take the names that their IDCODE owns in their order, so the second moved up.

**Fix.** If an IDCODE owns more names than it has stations, those get new streams, as channels with equal names do. A collector with a new spool directory looks up the next name in the request that claims the station's own.

**What remains.** An equal station that is inserted before another takes its streams. No stream records how many there were, so a new spool directory could not tell that from two stations that were always there.

**Test.** `TestRemainingOneOfTwoEqualStationsContinuesNeithersStreams`.
