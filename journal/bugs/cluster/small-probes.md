# A link that dropped only large packets stalled all writes

**Found by** an independent tester (a model).

**Symptom.** With jumbo frames and an MTU of 1,500 on one node's port, every write of a fleet waited until the link was repaired. The same happened if only the
client's path to that node dropped large packets, although three forwarders worked.

**Cause.** The loop probes of a node and the path probes of a client were small packets, which passed.

**Fix.** Each loop sends 9,216 bytes first and then once a second. TCP queues the later probes behind a dropped one, so the existing rule seals the node.
A client pads its probes, and asks for a padded response, once an owner has been late for 2 s. It keeps padding them while it uses the forwarder that they found.
Padding every probe of a client was rejected, because a comparison has up to 17 of them, and every owner is late on a slow link.
In one run each, the longest write took 0.8 s and 3.3 s, for a fault of 50 s.

**Cost.** Up to 46 kB/s from each node, and as much forwarded. A client with late owners sends 9 kB for each of them every 3 to 15 s. A server of an earlier release does not pad its response.

**Tests.** `TestLoopSendsAFullPacketFirstAndThenOnceInEachInterval`, `TestPathThatDropsOnlyLargePacketsIsReplacedUntilItPassesThem`, `TestOnlyAPaddedProbeGetsAPaddedResponse`.
