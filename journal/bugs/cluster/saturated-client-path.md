# A client stays on a saturated path that delays no probe (open)

**Found by** a reviewer (a model), by reading. A developer reproduced it with a client whose connections to one owner each carry 256 KiB/s, as behind a link with fair queueing.

**Symptom.** A write of 2 million points takes over 30 s, although a forwarder has the full bandwidth. Nothing is lost.

**Cause.** The client compares paths by the latency of probes on new connections, and those pass the queue of the slow flow. The nodes do not use that path, so none is sealed.

**No fix was built.** Probes would have to measure the bandwidth. Moving every late link to a forwarder instead adds to an overload, as [aggregation](../../decisions/aggregation.md#failures) showed.

**Test.** `TestWriteLeavesASaturatedPathThatDelaysNoProbe` is an expected failure.
