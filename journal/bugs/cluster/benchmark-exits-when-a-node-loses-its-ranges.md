# The benchmark exited when a node lost its ranges during its start

**Found by** an independent model tester, on 256 nodes in two sites.

**Symptom.** `phasorbench run --url` ended with `open a stale client of NODE: NODE owns no range`.

**Cause.** It listed the owners once, and opened their stale clients one after another. A site that became the standby meanwhile, or a takeover, left a listed node without ranges.

**Fix.** The clients open at once, and a node that no longer owns a range is omitted. It gets its client when it owns one again.

**Test.** `TestProberStartsWhileANodeLosesItsRanges`.
