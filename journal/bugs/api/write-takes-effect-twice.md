# A write that was resent after a takeover took effect twice

**Found by** an independent tester (a model).

**Symptom.** A write of 1.0 was visible, but its acknowledgement was delayed. Another client wrote 2.0. The owner was killed, and the point had 1.0 again.

**Cause.** After a change of epoch, `writequeue` sent every unacknowledged mutation to the new owner. Only the memory of the previous owner had the producer's count of accepted mutations.

**Fix.** Mutations have numbers. The journal and the record of each range keep the highest one of each producer, and the next owner skips a resent mutation that
the range has ([protocol](../../../docs/internals/protocol.md#resent-mutations)). The record is bounded, so an owner that cannot tell fails the write instead of guessing.

A first version failed 18 tests of the simulation with "acknowledged, but is in no record". That was the checker, which looked for a record of the last transmission only. It now accepts an
earlier one that no slice's end omits. That version also read the marks before each replay, which doubled its round trips and exceeded the 200 ms of
`TestScenarioTakeoverDoesNotWaitForOneDegradedReplica`. They now travel with the blocks.

**Tests.** `TestWriteWhoseAcknowledgementIsLostInATakeoverTakesEffectOnce`, `TestNextOwnerFindsTheOutcomeOfAFlushedMutationOrRefusesIt`, and `internal/journal/marks`.
The simulation rejects a second record of a numbered mutation, and the history checker a second effect.

**Cost.** After a move, a resent mutation waits for one read from a replica, and so does the rest of its connection. While no replica can serve that slice, that producer cannot write to the range.
The record of a range grows by about 14 bytes for each of its last 16 producers. A `Writer` without a retry timeout can now fail a write with `may_be_stored`.

## What stays open

- Before `finalize`, and with a client of an earlier release, nothing is journaled, so the write still takes effect twice.
  `TestResentMutationTakesEffectOnceBeforeTheFinalization` is an expected failure.
- The bound of the record can [fail the writes of many producers](many-producers-fail-resends.md).

A [repeated HTTP request](repeated-request-takes-effect-twice.md) needed marks of its own.
