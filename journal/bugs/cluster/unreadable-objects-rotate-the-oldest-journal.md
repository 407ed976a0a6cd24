# Nodes gave up their journals in turn while none could read the older objects

**Found by** the simulation.

**Symptom.** All nodes restart while the object store accepts writes, but fails the reads of older objects. One journal was sealed every 6 s, and the pending slices piled up.

**Cause.** The oldest node gives up its journal if it cannot confirm the store while other nodes store their probes. A probe shows only that a node can write, and the failure was a read.

**Fix.** Before it gives up after a failed check of the contents, the node asks a random other one to make that check. If that fails too, it continues. A node of an earlier release reports no failure.

**Tests.** `TestScenarioNodesKeepTheirJournalsWhileNoneCanReadTheOlderObjects` saw three or four seals in 20 s. `TestOldestNodeIsIsolatedIfOnlyItCannotCheckTheContents` keeps the other case.

**Cost.** Two fields of `FindProbe`. Flushes still wait until the objects are readable, because nothing else identifies the store.
