# A write that is resent after a takeover takes effect twice (open)

**Found by** an independent tester (a model).

**Symptom.** A write of 1.0 is visible, but its acknowledgement is delayed. Another client writes 2.0. The owner is killed, and the point has 1.0 again.

**Cause.** After a change of epoch, `writequeue` sends every unacknowledged mutation to the new owner. Only the memory of the previous owner had the producer's count of accepted mutations.

**Status.** Not fixed. A fix must journal each producer's count, keep it beyond the flush of that journal, and delay a resent mutation until the inherited slices
are read. Today a range accepts writes before its replay, so that also lengthens every takeover. No code was written for it.

**Test.** `TestWriteWhoseAcknowledgementIsLostInATakeoverTakesEffectOnce` in `test/operationstest` is expected to fail.
